package main

import (
	"context"
	"fmt"
	"time"
)

// requestGracePeriod lets a request with the same timeout as an idleTimeout report its cause before the cancellation.
const requestGracePeriod = 500 * time.Millisecond

// idleTimeout cancels a streaming command that gets no result from the cluster for a given duration.
type idleTimeout struct {
	cancel      context.CancelCauseFunc
	timer       *time.Timer
	duration    time.Duration
	gracePeriod time.Duration // From the expiry to the cancellation.
	startedAt   time.Time
}

// newIdleTimeout returns a running timeout and the context that it cancels. The caller calls stop.
func newIdleTimeout(ctx context.Context, duration time.Duration) (context.Context, *idleTimeout) {
	ctx, cancel := context.WithCancelCause(ctx)
	startedAt := time.Now()
	timer := time.AfterFunc(duration, func() { cancel(context.DeadlineExceeded) })
	return ctx, &idleTimeout{cancel: cancel, timer: timer, duration: duration, startedAt: startedAt}
}

// enableGracePeriod delays every cancellation from now on by requestGracePeriod.
func (t *idleTimeout) enableGracePeriod() {
	t.gracePeriod = requestGracePeriod
	t.scheduleCancellation()
}

func (t *idleTimeout) scheduleCancellation() {
	t.timer.Reset(time.Until(t.startedAt.Add(t.duration).Add(t.gracePeriod)))
}

// suspendDuring calls write, which may block on a slow reader, and then restarts the timeout.
func (t *idleTimeout) suspendDuring(write func() error) error {
	t.timer.Stop()
	err := write()
	t.recordProgress()
	return err
}

// recordProgress restarts the timeout.
func (t *idleTimeout) recordProgress() {
	t.startedAt = time.Now()
	t.scheduleCancellation()
}

// describe marks err as a timeout if the timeout has expired.
func (t *idleTimeout) describe(err error) error {
	if time.Since(t.startedAt) >= t.duration {
		return fmt.Errorf("no result for --timeout %v (%w): %w", t.duration, context.DeadlineExceeded, err)
	}
	return err
}

func (t *idleTimeout) stop() {
	t.timer.Stop()
	t.cancel(nil)
}
