package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/primakv/primakv/internal/coordinator"
)

// See journal/overload.md for the measurements behind admission.
const (
	admissionInterval = 50 * time.Millisecond
	// A caller may wait for this part of the time until its deadline. Under a lasting overload a long
	// queue admits no more than a short one, and its goroutines slow the whole process.
	normalWaitDivisor   = 2
	sheddingWaitDivisor = 32
	// sufficientRunTime is enough time for a transaction to finish, however long it has waited.
	sufficientRunTime = time.Second
	// sheddingRatio is the number of samples per refusal below which an overload is lasting.
	sheddingRatio = 4
	// sheddingDuration bridges the intervals in which a stall of the process keeps callers away.
	sheddingDuration = 500 * time.Millisecond
)

// admission limits a set of transactions in progress, and queues or refuses the others. Without it,
// an overload slows every transaction until all of them time out half done.
//
// An allocation under its mutex may have to assist the garbage collector, which stalls all callers.
// The only one is the timer that starts the ticks.
type admission struct {
	// These let an overloaded process refuse a caller without the mutex.
	predictedWait atomic.Int64 // A time.Duration.
	isShedding    atomic.Bool
	refusalCount  atomic.Int64 // Since the last tick.

	mutex       sync.Mutex
	control     limitController
	activeCount int // Invariant: at least control.limit if waiterCount is positive.
	first, last *admissionWaiter
	waiterCount int
	isTicking   bool
	tickedAt    time.Time
	sheddingEnd time.Time
}

func newAdmission(policy limitPolicy) *admission {
	return &admission{control: newLimitController(policy)}
}

type admissionWaiter struct {
	dequeued chan struct{} // Closed when it leaves the queue, with a slot unless isRefused.
	// latestStart is the time after which it might no longer finish. Zero without a deadline.
	latestStart time.Time
	isRefused   bool // Its context has ended, or latestStart has passed.
	next        *admissionWaiter
}

var errNotAdmitted = fmt.Errorf("%w: too many transactions are running for this one to start in time", coordinator.ErrOverloaded)

// acquire waits for a slot, which the caller must release.
func (a *admission) acquire(ctx context.Context) error {
	predictedWait := time.Duration(a.predictedWait.Load())
	if predictedWait == 0 && a.admitOrEnqueue(nil) {
		return nil
	}
	var latestStart time.Time
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		remaining := time.Until(deadline)
		if predictedWait > remaining/normalWaitDivisor || a.isShedding.Load() && predictedWait > remaining/sheddingWaitDivisor {
			a.refusalCount.Add(1)
			return errNotAdmitted
		}
		latestStart = deadline.Add(-min(remaining/normalWaitDivisor, sufficientRunTime))
	}
	waiter := &admissionWaiter{dequeued: make(chan struct{}), latestStart: latestStart}
	if a.admitOrEnqueue(waiter) {
		return nil
	}
	select {
	case <-waiter.dequeued:
	case <-ctx.Done():
	}
	return a.endWait(ctx, waiter)
}

// admitOrEnqueue takes a free slot. If there is none, it enqueues waiter unless that is nil.
func (a *admission) admitOrEnqueue(waiter *admissionWaiter) (isAdmitted bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.isTicking && a.control.isNeeded(a.activeCount) {
		a.isTicking, a.tickedAt = true, time.Now()
		a.control.discardSamples()
		time.AfterFunc(admissionInterval, a.tick)
	}
	switch {
	case a.activeCount < a.control.limit:
		a.activeCount++
		return true
	case waiter == nil:
		return false
	case a.first == nil:
		a.first = waiter
	default:
		a.last.next = waiter
	}
	a.last = waiter
	a.addWaiterCount(+1)
	return false
}

func (a *admission) addWaiterCount(delta int) {
	a.waiterCount += delta
	a.predictedWait.Store(int64(a.control.predictWait(a.waiterCount)))
}

// endWait returns nil if waiter has a slot.
func (a *admission) endWait(ctx context.Context, waiter *admissionWaiter) error {
	if ctx.Err() != nil {
		a.mutex.Lock()
		select {
		case <-waiter.dequeued:
		default:
			waiter.isRefused = true
		}
		a.mutex.Unlock()
	}
	if waiter.isRefused {
		return errors.Join(ctx.Err(), errNotAdmitted)
	}
	return nil
}

// release frees a slot. sample is zero unless the first attempt in that slot succeeded or the
// transaction timed out.
func (a *admission) release(sample latencySample) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.control.recordSample(sample)
	a.activeCount--
	a.admitWaiters()
}

// admitWaiters fills the free slots in order of arrival, and refuses the waiters that are too late.
func (a *admission) admitWaiters() {
	for waiter := a.first; waiter != nil; waiter = a.first {
		switch {
		case waiter.isRefused:
		case !waiter.latestStart.IsZero() && time.Until(waiter.latestStart) < 0:
			waiter.isRefused = true
			a.refusalCount.Add(1)
		case a.activeCount < a.control.limit:
			a.activeCount++
		default:
			return
		}
		a.first, waiter.next = waiter.next, nil
		a.addWaiterCount(-1)
		close(waiter.dequeued)
	}
}

func (a *admission) tick() {
	a.mutex.Lock()
	now := time.Now()
	if int(a.refusalCount.Swap(0))*sheddingRatio > a.control.countSamples() {
		a.sheddingEnd = now.Add(sheddingDuration)
	}
	a.control.adjust(a.activeCount, now.Sub(a.tickedAt))
	a.admitWaiters()
	isTicking := a.control.isNeeded(a.activeCount)
	a.isTicking, a.tickedAt = isTicking, now
	a.isShedding.Store(isTicking && now.Before(a.sheddingEnd))
	a.mutex.Unlock()
	if isTicking {
		time.AfterFunc(admissionInterval, a.tick)
	}
}
