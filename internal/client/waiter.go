package client

import (
	"context"
	"sync"

	"github.com/primakv/primakv/internal/coordinator"
)

// waiter passes the result of one callback to a blocked goroutine.
type waiter struct {
	result chan error
	done   func(error) // Never blocks.
}

// waiterPool holds only waiters whose result was received, so no callback still refers to them.
var waiterPool = sync.Pool{New: func() any {
	w := &waiter{result: make(chan error, 1)}
	w.done = func(err error) { w.result <- err }
	return w
}}

func newWaiter() *waiter { return waiterPool.Get().(*waiter) }

// wait returns the result of w, or with isDone false the reason why it stopped waiting.
func (c *Client) wait(ctx context.Context, w *waiter) (isDone bool, err error) {
	select {
	case err = <-w.result:
		waiterPool.Put(w)
		return true, err
	case <-ctx.Done():
		err = ctx.Err()
	case <-c.closed:
		err = coordinator.ErrClosed
	}
	select {
	case result := <-w.result:
		return true, result
	default:
		return false, err
	}
}

// waitForTask cancels task when ctx ends. Only the task knows how far it got, so the result is its own.
func (c *Client) waitForTask(ctx context.Context, w *waiter, task coordinator.Task) error {
	isDone, err := c.wait(ctx, w)
	if !isDone {
		task.Cancel(err)
		_, err = c.wait(context.WithoutCancel(ctx), w)
	}
	return err
}

// fetcher is a read that may be dropped before it is done.
type fetcher interface{ Fetch(done func(error)) }

func (c *Client) fetch(ctx context.Context, read fetcher) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	w := newWaiter()
	read.Fetch(w.done)
	_, err := c.wait(ctx, w)
	return err
}

// checkActive returns an error if ctx has ended or the client is closed.
func (c *Client) checkActive(ctx context.Context) error {
	select {
	case <-c.closed:
		return coordinator.ErrClosed
	default:
		return ctx.Err()
	}
}
