package main

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// idleTimeout cancels a streaming command that gets no result from the cluster for a given duration.
type idleTimeout struct {
	ctx      context.Context
	cancel   context.CancelCauseFunc
	timer    *time.Timer
	duration time.Duration
}

// newIdleTimeout returns a running timeout and the context that it cancels. The caller calls stop.
func newIdleTimeout(ctx context.Context, duration time.Duration) (context.Context, *idleTimeout) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(duration, func() { cancel(context.DeadlineExceeded) })
	return ctx, &idleTimeout{ctx: ctx, cancel: cancel, timer: timer, duration: duration}
}

// suspendDuring calls write, which may block on a slow reader, and then restarts the timeout.
func (t *idleTimeout) suspendDuring(write func() error) error {
	t.timer.Stop()
	defer t.timer.Reset(t.duration)
	return write()
}

// describe marks err as a timeout if the timeout has expired.
func (t *idleTimeout) describe(err error) error {
	if cause := context.Cause(t.ctx); errors.Is(cause, context.DeadlineExceeded) {
		return fmt.Errorf("no result for --timeout %v (%w): %w", t.duration, cause, err)
	}
	return err
}

func (t *idleTimeout) stop() {
	t.timer.Stop()
	t.cancel(nil)
}
