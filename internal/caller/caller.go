// Package caller runs one router on its own event loop and connections. It sends single protocol
// requests, which the public client would only send as part of a sequence.
package caller

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/transport"
	"github.com/primakv/primakv/internal/wire"
)

// Caller is safe for concurrent use. Its calls return an error only if their context ends or the
// Caller is closed. Any other failure is the Error of the response.
type Caller struct {
	Loop   *eventloop.Runner
	Router *router.Router // Used on Loop only.

	pool      *transport.Pool
	clusterID atomic.Pointer[string] // Nil until BindCluster has succeeded.
	closed    chan struct{}
	closeOnce sync.Once
}

// Dial returns a Caller that connects on demand. tlsConfig may be nil.
func Dial(endpoints []string, tlsConfig *tls.Config) *Caller {
	c := &Caller{Loop: eventloop.StartRunner(), closed: make(chan struct{})}
	c.pool = transport.NewPool(transport.PoolConfig{TLS: tlsConfig, Receiver: receiver{c}, ClusterID: c.getClusterID, HasPriority: true})
	c.Router = router.New(router.Config{Loop: c.Loop, Sender: c.pool, Seeds: endpoints, UsesRelays: true})
	return c
}

// Close closes the connections and fails the calls in progress. It may be repeated.
func (c *Caller) Close() {
	c.closeOnce.Do(func() {
		close(c.closed)
		c.Loop.Stop()
		c.pool.Close()
	})
}

// BindCluster passes clusterMap, which is from one of the endpoints, to the router. From its first success on, the
// Caller talks only to nodes of that cluster. It fails if the endpoints belong to different clusters.
func (c *Caller) BindCluster(ctx context.Context, clusterMap *wire.ClusterMap) error {
	if c.clusterID.Load() == nil {
		checkErr, err := awaitResult(ctx, c, func(done func(error)) { c.Router.CheckSeeds(clusterMap, done) })
		if err := cmp.Or(err, checkErr); err != nil {
			return err
		}
		c.clusterID.CompareAndSwap(nil, &clusterMap.ClusterId)
	}
	if clusterID := c.getClusterID(); clusterID != clusterMap.ClusterId {
		return fmt.Errorf("%w: the endpoints belong to clusters %s and %s", rpc.ErrClusterMismatch, clusterID, clusterMap.ClusterId)
	}
	c.Loop.Post(func() { c.Router.SetClusterMap(clusterMap) })
	return nil
}

func (c *Caller) getClusterID() string {
	if id := c.clusterID.Load(); id != nil {
		return *id
	}
	return ""
}

// CallLeader is the blocking form of router.Router.Call.
func (c *Caller) CallLeader(ctx context.Context, request *wire.Request, timeout time.Duration) (*wire.Response, error) {
	return awaitResult(ctx, c, func(done func(*wire.Response)) { c.Router.Call(request, timeout, done) })
}

// CallNode is the blocking form of router.Router.CallNode. timeout does not include the lookup of address.
// It returns a *clusterversion.MismatchError if the node shares no version with this binary.
func (c *Caller) CallNode(ctx context.Context, address string, request *wire.Request, timeout time.Duration) (*wire.Response, error) {
	c.pool.WaitForLookup(ctx, address)
	response, err := awaitResult(ctx, c, func(done func(*wire.Response)) { c.Router.CallNode(address, request, timeout, done) })
	if mismatch := c.pool.GetVersionMismatch(address); mismatch != nil && response.GetError() != nil {
		return nil, mismatch
	}
	return response, err
}

// GetVersionMismatch is that of transport.Pool.
func (c *Caller) GetVersionMismatch(address string) *clusterversion.MismatchError {
	return c.pool.GetVersionMismatch(address)
}

// awaitResult runs start on the loop of c, and returns what it passes to done.
func awaitResult[T any](ctx context.Context, c *Caller, start func(done func(T))) (result T, err error) {
	results := make(chan T, 1)
	c.Loop.Post(func() { start(func(value T) { results <- value }) })
	select {
	case <-ctx.Done():
		return result, ctx.Err()
	case <-c.closed:
		return result, errors.New("the client is closed")
	case result = <-results:
		return result, nil
	}
}

// receiver passes the pool's events to the router.
type receiver struct{ caller *Caller }

func (r receiver) ReceiveResponses(address string, responses []*wire.Response) {
	r.caller.Loop.Post(func() { r.caller.Router.HandleResponses(address, responses) })
}

func (r receiver) ReceiveDisconnect(address string, cause error) {
	r.caller.Loop.Post(func() { r.caller.Router.HandleDisconnect(address, cause) })
}
