package jobqueue

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// backgroundTask is a migration that continues when its caller stops waiting. The zero value has not started.
type backgroundTask struct {
	hasSucceeded atomic.Bool

	mutex     sync.Mutex
	isStarted bool            // False again after a failure.
	firstWait context.Context // Ends with the first attempt, or after its waitTimeout.
}

// startAndWait calls run in a new goroutine, unless an earlier call runs or has succeeded. It then waits for the
// first attempt, until waitTimeout after the start of that attempt, but for at most half of the remaining time of ctx.
func (b *backgroundTask) startAndWait(ctx context.Context, waitTimeout time.Duration, run func() error) {
	if deadline, ok := ctx.Deadline(); ok && !b.hasSucceeded.Load() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	select {
	case <-b.startAttempt(waitTimeout, run).Done():
	case <-ctx.Done():
	}
}

func (b *backgroundTask) startAttempt(waitTimeout time.Duration, run func() error) (firstWait context.Context) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isStarted {
		return b.firstWait
	}
	wait, endWait := context.WithTimeout(context.Background(), waitTimeout)
	if b.isStarted = true; b.firstWait == nil {
		b.firstWait = wait
	}
	go func() {
		defer endWait()
		err := run()
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.isStarted = err == nil
		b.hasSucceeded.Store(err == nil)
	}()
	return b.firstWait
}
