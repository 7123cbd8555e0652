package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/primakv/primakv/internal/coordinator"
)

// See journal/fault-scenarios.md for the measurements behind admission.
const (
	// minAdmissionLimit fills the batches of one client. A lower limit costs throughput.
	minAdmissionLimit = 1024
	admissionInterval = 50 * time.Millisecond
	burstDuration     = 4 * admissionInterval
	// A latency is high if it exceeds maxQueueingDelay plus lowestLatencyFactor times the lowest one.
	maxQueueingDelay    = 250 * time.Millisecond
	lowestLatencyFactor = 4
)

// admission limits the calls of Run in progress. Without it, an overload slows every transaction
// until all of them time out half done.
//
// The limit falls while most successful transactions are slow, and otherwise rises ahead of demand.
// So transactions that are blocked, by an outage or by their own code, keep no others waiting for long.
type admission struct {
	mutex       sync.Mutex
	limit       int // Invariant: activeCount >= limit if queue is not empty.
	activeCount int
	queue       []*admissionWaiter // In order of arrival.
	isTicking   bool

	lowestLatency        time.Duration
	fastCount, slowCount int // Since the last tick.
	dequeueCount         int // The waiters admitted since the last tick.
	averageDequeueCount  int
}

type admissionWaiter struct {
	ctx       context.Context
	arrivedAt time.Time
	admitted  chan struct{}
}

var errNotAdmitted = fmt.Errorf("%w: too many transactions are running for this one to start in time", coordinator.ErrOverloaded)

// acquire waits for a slot, which the caller must release.
func (a *admission) acquire(ctx context.Context) error {
	waiter, err := a.admitOrEnqueue(ctx)
	if waiter == nil {
		return err
	}
	select {
	case <-waiter.admitted:
		return nil
	case <-ctx.Done():
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	select {
	case <-waiter.admitted:
		return nil
	default: // admitWaiters skips the waiter, since its context has ended.
		return errors.Join(ctx.Err(), errNotAdmitted)
	}
}

func (a *admission) admitOrEnqueue(ctx context.Context) (*admissionWaiter, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.isTicking && a.activeCount >= minAdmissionLimit/2 {
		a.isTicking, a.fastCount, a.slowCount = true, 0, 0
		time.AfterFunc(admissionInterval, a.tick)
	}
	if a.activeCount < a.limit {
		a.activeCount++
		return nil, nil
	}
	now := time.Now()
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && a.predictWait(now) > deadline.Sub(now)/2 {
		// A waiting goroutine is not free: a few hundred thousand slow the whole process.
		return nil, errNotAdmitted
	}
	waiter := &admissionWaiter{ctx: ctx, arrivedAt: now, admitted: make(chan struct{})}
	a.queue = append(a.queue, waiter)
	return waiter, nil
}

// predictWait returns 0 for a burst, whose rate of admission is not yet known.
func (a *admission) predictWait(now time.Time) time.Duration {
	if len(a.queue) == 0 || now.Sub(a.queue[0].arrivedAt) < burstDuration {
		return 0
	}
	return admissionInterval * time.Duration(len(a.queue)) / time.Duration(max(a.averageDequeueCount, 1))
}

// release frees a slot. latency is the time that a successful first attempt waited for its start
// timestamp and its commit, and 0 for any other transaction.
func (a *admission) release(latency time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if latency > 0 {
		if a.lowestLatency == 0 || latency < a.lowestLatency {
			a.lowestLatency = latency
		}
		if latency > maxQueueingDelay+lowestLatencyFactor*a.lowestLatency {
			a.slowCount++
		} else {
			a.fastCount++
		}
	}
	a.activeCount--
	a.admitWaiters()
}

// admitWaiters drops those that have used more than half of their time, which might not finish.
func (a *admission) admitWaiters() {
	for len(a.queue) > 0 && a.activeCount < a.limit {
		waiter := a.queue[0]
		a.queue[0], a.queue = nil, a.queue[1:]
		deadline, hasDeadline := waiter.ctx.Deadline()
		if waiter.ctx.Err() == nil && (!hasDeadline || time.Until(deadline) >= time.Since(waiter.arrivedAt)) {
			a.activeCount++
			a.dequeueCount++
			close(waiter.admitted)
		}
	}
}

func (a *admission) tick() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.adjustLimit()
	if a.isTicking = a.activeCount >= minAdmissionLimit/2; a.isTicking {
		time.AfterFunc(admissionInterval, a.tick)
	}
}

func (a *admission) adjustLimit() {
	switch {
	case a.slowCount > a.fastCount:
		a.limit = max(min(a.limit, a.activeCount)*7/8, minAdmissionLimit)
	case a.activeCount > a.limit/2:
		a.limit += a.limit / 4
	}
	a.averageDequeueCount += (a.dequeueCount - a.averageDequeueCount) / 4
	a.fastCount, a.slowCount, a.dequeueCount = 0, 0, 0
	a.admitWaiters()
}
