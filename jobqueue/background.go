package jobqueue

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// waitPauseFactor is the ratio of the pause after a wait for a migration to the duration of that wait.
const waitPauseFactor = 3

// backgroundTask is a migration that continues when its caller stops waiting. The zero value has not started.
type backgroundTask struct {
	hasSucceeded atomic.Bool

	mutex     sync.Mutex
	isStarted bool // False again after a failure.
	first     taskAttempt
}

type taskAttempt struct {
	startedAt time.Time
	ended     chan struct{}
}

// start calls run in a new goroutine, unless an earlier call runs or has succeeded. It returns the first attempt.
func (b *backgroundTask) start(run func() error) taskAttempt {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isStarted {
		return b.first
	}
	attempt := taskAttempt{time.Now(), make(chan struct{})}
	if b.isStarted = true; b.first.ended == nil {
		b.first = attempt
	}
	go func() {
		defer close(attempt.ended)
		err := run()
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.isStarted = err == nil
		b.hasSucceeded.Store(err == nil)
	}()
	return b.first
}

func (b *backgroundTask) isRunning() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.isStarted && !b.hasSucceeded.Load()
}

// isOverdue reports whether the first attempt started at least timeout ago, and none has succeeded.
func (b *backgroundTask) isOverdue(timeout time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return !b.hasSucceeded.Load() && b.first.ended != nil && time.Since(b.first.startedAt) >= timeout
}

// wait returns at the end of the attempt, at timeout after its start, or after half of the remaining time of ctx.
func (a taskAttempt) wait(ctx context.Context, timeout time.Duration) {
	select {
	case <-a.ended:
		return
	default:
	}
	timeout -= time.Since(a.startedAt)
	if deadline, ok := ctx.Deadline(); ok {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	select {
	case <-a.ended:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
}

// waitLimiter keeps the waits of a caller that needs many migrations from using up its timeout.
type waitLimiter struct {
	pausedUntil atomic.Pointer[time.Time]
}

// runWaits passes waits a context that has already ended during the pause after an earlier call.
func (l *waitLimiter) runWaits(ctx context.Context, waits func(context.Context)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	start := time.Now()
	if pausedUntil := l.pausedUntil.Load(); pausedUntil != nil && start.Before(*pausedUntil) {
		cancel()
		waits(ctx)
		return
	}
	waits(ctx)
	l.pausedUntil.Store(new(time.Now().Add(waitPauseFactor * time.Since(start))))
}
