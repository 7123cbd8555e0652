package client

import (
	"context"
	"errors"
	"runtime"
	"time"

	"github.com/primakv/primakv/internal/coordinator"
)

// errStopped is what a waiter receives when the lifetime of its Client ends.
var errStopped = errors.New("the event loops have stopped")

// waiter passes the result of one callback to a blocked goroutine.
type waiter struct {
	results   chan error  // Has room for one result and errStopped, which may come in either order.
	done      func(error) // Never blocks.
	isStopped bool        // errStopped was received.
}

// newWaiter subscribes each waiter to the end of the Client once, and not for every wait, which
// would make all goroutines contend for one channel.
func (c *Client) newWaiter() *waiter {
	if w, ok := c.waiters.Get().(*waiter); ok {
		return w
	}
	results := make(chan error, 2)
	w := &waiter{results: results, done: func(err error) { results <- err }}
	unsubscribe := context.AfterFunc(c.lifetime, func() { results <- errStopped })
	runtime.AddCleanup(w, func(unsubscribe func() bool) { unsubscribe() }, unsubscribe)
	return w
}

// wait returns the result of w, or with isDone false the reason why it stopped waiting.
func (c *Client) wait(ctx context.Context, w *waiter) (isDone bool, err error) {
	for {
		if w.isStopped && len(w.results) == 0 {
			return false, coordinator.ErrClosed
		}
		select {
		case err = <-w.results:
		case <-ctx.Done():
			if len(w.results) == 0 {
				return false, ctx.Err()
			}
			continue
		}
		if err != errStopped { //nolint:errorlint // It is never wrapped.
			c.waiters.Put(w)
			return true, err
		}
		w.isStopped = true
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
	w := c.newWaiter()
	read.Fetch(w.done)
	_, err := c.wait(ctx, w)
	return err
}

// getTimeout returns the time until the deadline of ctx, or 0 if it has none.
func getTimeout(ctx context.Context) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return max(time.Until(deadline), time.Nanosecond)
	}
	return 0
}

// checkActive returns an error if ctx has ended or the client is closed.
func (c *Client) checkActive(ctx context.Context) error {
	if c.lifetime.Err() != nil {
		return coordinator.ErrClosed
	}
	return ctx.Err()
}
