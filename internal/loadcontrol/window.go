package loadcontrol

import (
	"time"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/eventloop"
)

const (
	// suspendedLimit lets a sender whose few requests all wait for locks continue.
	suspendedLimit = 16
	// sufficientRunTime is enough time for a transaction to finish, however long it has waited.
	sufficientRunTime = time.Second
	// sheddingDivisor is the ratio of a caller's timeout to its longest wait in a lasting overload. A long
	// queue completes no more than a short one, and its blocked callers slow their process.
	sheddingDivisor = 32
	// trendInterval is the period over which a Window compares arrivals with starts.
	trendInterval = 250 * time.Millisecond
)

// Refusal is the failure of a transaction that a Window cannot start in time. It is immutable.
var Refusal = &wire.Error{Code: wire.ErrorCode_OVERLOADED, Message: "too many transactions are waiting for this one to start in time"}

// Window counts the requests that one sender has in flight to one shard, and holds further
// transactions while that count is at its limit. It is confined to its loop.
type Window struct {
	loop          eventloop.Loop
	limiter       limiter
	inFlightCount int
	isSuspended   bool

	waiters         []waiter // In order of arrival.
	isStartDeferred bool
	trend           trend // Meaningful while there are waiters.
}

type waiter struct {
	arrivedAt, timeout time.Duration
	start              func(*wire.Error)
}

// trend measures for how long transactions have been arriving faster than a responsive shard serves
// them. That excludes an outage, and the backlog that drains after one.
type trend struct {
	intervalStart            time.Duration
	arrivalCount, startCount int // Since intervalStart.
	overloadDuration         time.Duration
}

func (t *trend) recordArrival(now time.Duration) {
	if elapsed := now - t.intervalStart; elapsed >= trendInterval {
		next := trend{intervalStart: now}
		// The margin covers the noise of a closed loop, whose arrivals equal its starts.
		if t.startCount > 0 && t.arrivalCount > t.startCount+t.startCount/16 {
			next.overloadDuration = t.overloadDuration + elapsed
		}
		*t = next
	}
	t.arrivalCount++
}

// NewWindow returns an open window.
func NewWindow(loop eventloop.Loop) *Window { return &Window{loop: loop, limiter: newLimiter()} }

// GetUsage returns the ratio of the requests in flight to their limit.
func (w *Window) GetUsage() float64 {
	if w.isSuspended {
		return float64(w.inFlightCount) / min(w.limiter.limit, suspendedLimit)
	}
	return float64(w.inFlightCount) / w.limiter.limit
}

// IsReduced reports whether queue delays have lowered the limit.
func (w *Window) IsReduced() bool { return w.limiter.limit < baseLimit }

// IsSaturated reports whether transactions wait although the leader responds.
func (w *Window) IsSaturated() bool { return len(w.waiters) > 0 && !w.isSuspended }

// IsOpen reports whether a transaction may send requests without calling Wait.
func (w *Window) IsOpen() bool { return len(w.waiters) == 0 && w.GetUsage() < 1 }

// Wait calls start with nil once the window has room, which start should use before it returns. It
// passes Refusal instead if too little of timeout would remain. 0 means no timeout.
// The window must not be open.
func (w *Window) Wait(timeout time.Duration, start func(*wire.Error)) {
	now := w.loop.Now()
	if len(w.waiters) == 0 && now-w.trend.intervalStart > 2*trendInterval {
		w.trend = trend{intervalStart: now}
	}
	w.trend.recordArrival(now)
	w.waiters = append(w.waiters, waiter{now, timeout, start})
}

// AddRequest counts a request as in flight.
func (w *Window) AddRequest() { w.inFlightCount++ }

// RemoveRequest undoes AddRequest.
func (w *Window) RemoveRequest() {
	w.inFlightCount--
	w.deferStart()
}

// RecordResponse adapts the limit to response, whose request was sent at sentAt.
func (w *Window) RecordResponse(sentAt time.Duration, response *wire.Response) {
	w.limiter.recordResponse(sentAt, w.loop.Now(), time.Duration(response.QueueDelayUs)*time.Microsecond, max(w.inFlightCount, 1))
}

// Suspend lowers the limit until Resume, so that transactions take no locks on other
// shards while this one has no responsive leader.
func (w *Window) Suspend() { w.isSuspended = true }

// Resume ends a suspension.
func (w *Window) Resume() {
	w.isSuspended = false
	w.deferStart()
}

// Reset discards the measurements of the shard's previous leader.
func (w *Window) Reset() { w.limiter, w.trend = newLimiter(), trend{intervalStart: w.loop.Now()} }

// FailWaiters passes failure to the waiting transactions.
func (w *Window) FailWaiters(failure *wire.Error) {
	failed := w.waiters
	w.waiters = nil
	for _, next := range failed {
		next.start(failure)
	}
}

func (w *Window) deferStart() {
	if len(w.waiters) > 0 && !w.isStartDeferred {
		w.isStartDeferred = true
		w.loop.Defer(w.startWaiters)
	}
}

func (w *Window) startWaiters() {
	w.isStartDeferred = false
	for len(w.waiters) > 0 && w.GetUsage() < 1 {
		next := w.waiters[0]
		w.waiters[0], w.waiters = waiter{}, w.waiters[1:]
		if next.timeout > 0 && w.loop.Now()-next.arrivedAt > w.getMaxWait(next.timeout) {
			next.start(Refusal)
		} else {
			w.trend.startCount++
			next.start(nil)
		}
	}
}

func (w *Window) getMaxWait(timeout time.Duration) time.Duration {
	if w.trend.overloadDuration > timeout/2 {
		return timeout / sheddingDivisor
	}
	return timeout - min(timeout/2, sufficientRunTime)
}
