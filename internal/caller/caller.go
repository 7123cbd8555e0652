// Package caller runs one router on its own event loop and connections. It sends single protocol
// requests, which the public client would only send as part of a sequence.
package caller

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"time"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/transport"
)

// Caller is safe for concurrent use. Its calls return an error only if their context ends or the
// Caller is closed. Any other failure is the Error of the response.
type Caller struct {
	Loop   *eventloop.Runner
	Router *router.Router // Used on Loop only.

	pool      *transport.Pool
	closed    chan struct{}
	closeOnce sync.Once
}

// Dial returns a Caller that connects on demand. tlsConfig may be nil.
func Dial(endpoints []string, tlsConfig *tls.Config) *Caller {
	c := &Caller{Loop: eventloop.StartRunner(), closed: make(chan struct{})}
	c.pool = transport.NewPool(transport.PoolConfig{TLS: tlsConfig, Receiver: receiver{c}, HasPriority: true})
	c.Router = router.New(router.Config{Loop: c.Loop, Sender: c.pool, Seeds: endpoints})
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

// CallLeader is the blocking form of router.Router.Call.
func (c *Caller) CallLeader(ctx context.Context, request *wire.Request, timeout time.Duration) (*wire.Response, error) {
	return c.awaitResponse(ctx, func(done func(*wire.Response)) { c.Router.Call(request, timeout, done) })
}

// CallNode is the blocking form of router.Router.CallNode. timeout does not include the lookup of address.
func (c *Caller) CallNode(ctx context.Context, address string, request *wire.Request, timeout time.Duration) (*wire.Response, error) {
	c.pool.WaitForLookup(ctx, address)
	return c.awaitResponse(ctx, func(done func(*wire.Response)) { c.Router.CallNode(address, request, timeout, done) })
}

func (c *Caller) awaitResponse(ctx context.Context, send func(done func(*wire.Response))) (*wire.Response, error) {
	responses := make(chan *wire.Response, 1)
	c.Loop.Post(func() { send(func(response *wire.Response) { responses <- response }) })
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-c.closed:
		return nil, errors.New("the client is closed")
	case response := <-responses:
		return response, nil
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
