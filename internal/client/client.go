// Package client runs a coordinator on real connections and makes its callbacks blocking calls.
//
// The public types primakv.Client and primakv.Txn are defined as Client and Txn, so a pointer to one
// converts to a pointer to the other. That gives the packages of this module the operations that
// the public API omits: Resume, ExportReadSet, Abandon and a choice of transport configuration.
package client

import (
	"context"
	"fmt"
	"iter"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/transport"
)

// drainTimeout is how long Close waits for the commits and aborts in flight.
const drainTimeout = 2 * time.Second

// Client is safe for concurrent use.
type Client struct {
	loop        *eventloop.Runner
	pool        *transport.Pool
	router      *router.Router
	coordinator *coordinator.Coordinator
	admission   admission

	clusterID atomic.Pointer[string] // Nil until the cluster map is known.
	closeOnce sync.Once
	closed    chan struct{} // Closed once the loop has stopped, so no callback can follow.
}

// Open returns once one of endpoints has sent the cluster map. It sets the Receiver and the
// ClusterID of poolConfig.
func Open(ctx context.Context, endpoints []string, poolConfig transport.PoolConfig) (*Client, error) {
	if err := checkEndpoints(endpoints); err != nil {
		return nil, err
	}
	c := &Client{loop: eventloop.StartRunner(transport.ProcessFlusher), admission: admission{limit: minAdmissionLimit}, closed: make(chan struct{})}
	poolConfig.Receiver, poolConfig.ClusterID = receiver{c}, c.getClusterID
	c.pool = transport.NewPool(poolConfig)
	c.router = router.New(router.Config{Loop: c.loop, Sender: c.pool, Seeds: slices.Clone(endpoints)})

	w := newWaiter()
	c.loop.Post(func() {
		c.router.WaitForClusterMap(coordinator.RequestTimeout, func(clusterMap *wire.ClusterMap, failure *wire.Error) {
			if failure != nil {
				w.done(fmt.Errorf("%w: %s", coordinator.ErrUnavailable, failure.Message))
				return
			}
			c.clusterID.Store(&clusterMap.ClusterId)
			c.coordinator = coordinator.New(coordinator.Config{Loop: c.loop, Router: c.router, ShardCount: len(clusterMap.Groups) - 1})
			w.done(nil)
		})
	})
	if isDone, err := c.wait(ctx, w); err != nil {
		c.stop()
		if !isDone {
			err = fmt.Errorf("%w: no cluster map from %v: %w", coordinator.ErrUnavailable, endpoints, err)
		}
		return nil, fmt.Errorf("connect to cluster: %w", err)
	}
	return c, nil
}

func checkEndpoints(endpoints []string) error {
	if len(endpoints) == 0 {
		return fmt.Errorf("%w: no endpoints, expected at least one host:port", coordinator.ErrInvalidArgument)
	}
	for _, endpoint := range endpoints {
		if _, _, err := net.SplitHostPort(endpoint); err != nil {
			return fmt.Errorf("%w: endpoint %q is not host:port: %w", coordinator.ErrInvalidArgument, endpoint, err)
		}
	}
	return nil
}

func (c *Client) getClusterID() string {
	if id := c.clusterID.Load(); id != nil {
		return *id
	}
	return ""
}

// receiver passes the pool's events to the router.
type receiver struct{ client *Client }

func (r receiver) ReceiveResponses(address string, responses []*wire.Response) {
	r.client.loop.Dispatch(func() { r.client.router.HandleResponses(address, responses) })
}

func (r receiver) ReceiveDisconnect(address string, cause error) {
	r.client.loop.Post(func() { r.client.router.HandleDisconnect(address, cause) })
}

// ShardCount returns the number of shards of the cluster.
func (c *Client) ShardCount() int { return c.coordinator.ShardCount() }

// Close drains the coordinator and closes the connections. It may be repeated.
func (c *Client) Close() {
	c.closeOnce.Do(func() {
		drained := make(chan struct{})
		c.coordinator.Drain(func() { close(drained) })
		select {
		case <-drained:
		case <-time.After(drainTimeout):
		}
		c.stop()
	})
}

func (c *Client) stop() {
	c.loop.Stop()
	close(c.closed)
	c.pool.Close()
}

// CommitPrepared implements primakv.Client.CommitPrepared.
func (c *Client) CommitPrepared(ctx context.Context, prepared coordinator.PreparedTxn) (coordinator.Outcome, error) {
	return c.runRecovery(ctx, func(done outcomeFunc) coordinator.Task { return c.coordinator.CommitPrepared(prepared, done) })
}

// Abort implements primakv.Client.Abort.
func (c *Client) Abort(ctx context.Context, id coordinator.TxnID, keys [][]byte) (coordinator.Outcome, error) {
	return c.runRecovery(ctx, func(done outcomeFunc) coordinator.Task { return c.coordinator.Abort(id, keys, done) })
}

// Resolve implements primakv.Client.Resolve.
func (c *Client) Resolve(ctx context.Context, id coordinator.TxnID, keys [][]byte) (coordinator.Outcome, error) {
	return c.runRecovery(ctx, func(done outcomeFunc) coordinator.Task { return c.coordinator.Resolve(id, keys, done) })
}

// GetStatus implements primakv.Client.GetStatus.
func (c *Client) GetStatus(ctx context.Context, id coordinator.TxnID) (coordinator.Outcome, error) {
	return c.runRecovery(ctx, func(done outcomeFunc) coordinator.Task { return c.coordinator.GetStatus(id, done) })
}

type outcomeFunc = func(coordinator.Outcome, error)

func (c *Client) runRecovery(ctx context.Context, start func(outcomeFunc) coordinator.Task) (coordinator.Outcome, error) {
	if err := ctx.Err(); err != nil {
		return coordinator.Outcome{}, err
	}
	var result coordinator.Outcome
	w := newWaiter()
	err := c.waitForTask(ctx, w, start(func(outcome coordinator.Outcome, err error) {
		result = outcome
		w.done(err)
	}))
	return result, err
}

// ListLocks implements primakv.Client.ListLocks.
func (c *Client) ListLocks(ctx context.Context) iter.Seq2[coordinator.Lock, error] {
	return func(yield func(coordinator.Lock, error) bool) {
		scan := c.coordinator.NewLockScan()
		for {
			switch lock, progress := scan.Next(); progress {
			case coordinator.Exhausted:
				return
			case coordinator.HasItem:
				if !yield(lock, nil) {
					return
				}
			case coordinator.NeedsFetch:
				if err := c.fetch(ctx, scan); err != nil {
					yield(coordinator.Lock{}, err)
					return
				}
			}
		}
	}
}
