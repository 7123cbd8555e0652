package loadcontrol

import (
	"sync/atomic"
	"time"

	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/wire"
)

const (
	// sufficientRunTime is enough time for a transaction to finish, however long it has waited.
	sufficientRunTime = time.Second
	// sheddingDivisor is the ratio of a caller's timeout to its longest wait in a lasting overload. A long
	// queue completes no more than a short one, and its blocked callers slow their process.
	sheddingDivisor = 32
	// A Gate compares arrivals with starts over a period in this range.
	minTrendInterval = 250 * time.Millisecond
	maxTrendInterval = time.Second
	// minOutageArrivals without a start indicate an outage. Fewer are normal for a client with a small share.
	minOutageArrivals = 16
)

// Refusal is the failure of a transaction that a Gate cannot start in time. It is immutable.
var Refusal = &wire.Error{Code: wire.ErrorCode_OVERLOADED, Message: "too many transactions are waiting for this one to start in time"}

// Gate counts the work in flight, and holds further transactions while that count is at a limit. It is
// confined to its loop, except where a method says otherwise.
type Gate struct {
	loop          eventloop.Loop
	limit         float64 // Invariant: at least 1.
	inFlightCount int
	pausedCount   int // See pauseSlot.

	waiters         []waiter     // In order of arrival.
	waiterCount     atomic.Int64 // Invariant: len(waiters).
	isStartDeferred bool
	isStartOverdue  bool          // The next waiter needs no room.
	lastStartAt     time.Duration // Of a waiter.
	lastLeaveAt     time.Duration
	trend           trend
}

type waiter struct {
	arrivedAt, timeout time.Duration
	start              func(*wire.Error)
}

// trend measures for how long transactions have been arriving faster than they start. That excludes an
// outage, in which no work ends, and the backlog that drains after one.
type trend struct {
	intervalStart            time.Duration
	arrivalCount, startCount int          // Since intervalStart.
	hasProgressed            bool         // Work has ended since intervalStart.
	hasRefused               atomic.Bool  // Since intervalStart.
	overloadDuration         atomic.Int64 // A time.Duration.
	timePerStart             atomic.Int64 // A time.Duration. Meaningful if overloadDuration is positive.
}

func (t *trend) recordArrival(now time.Duration) {
	elapsed := now - t.intervalStart
	if elapsed >= maxTrendInterval || elapsed >= minTrendInterval && (t.hasProgressed || t.arrivalCount >= minOutageArrivals) {
		// The margin covers the noise of a closed loop, whose arrivals equal its starts.
		isGrowing := t.hasRefused.Swap(false) || t.arrivalCount > t.startCount+t.startCount/16
		if isGrowing && t.hasProgressed && elapsed < maxTrendInterval {
			t.overloadDuration.Add(int64(elapsed))
			t.timePerStart.Store(int64(elapsed) / int64(max(t.startCount, 1)))
		} else {
			t.overloadDuration.Store(0)
		}
		t.intervalStart, t.arrivalCount, t.startCount, t.hasProgressed = now, 0, 0, false
	}
	t.arrivalCount++
}

// GetUsage returns the ratio of the work in flight to its limit.
func (g *Gate) GetUsage() float64 { return float64(g.inFlightCount+g.pausedCount) / g.limit }

// CountDemand returns the work in flight plus the waiting transactions.
func (g *Gate) CountDemand() int { return g.inFlightCount + len(g.waiters) }

// IsOpen reports whether a transaction may proceed without calling Wait.
func (g *Gate) IsOpen() bool { return len(g.waiters) == 0 && g.hasRoom() }

func (g *Gate) hasRoom() bool { return float64(g.inFlightCount+g.pausedCount+1) <= g.limit }

// HasWaiters may be called from any goroutine.
func (g *Gate) HasWaiters() bool { return g.waiterCount.Load() > 0 }

// TryRefuse reports whether a transaction with timeout should fail without calling Wait, which saves most
// of the cost of a refusal. It may be called from any goroutine.
func (g *Gate) TryRefuse(timeout time.Duration) bool {
	predictedWait := time.Duration(g.waiterCount.Load() * g.trend.timePerStart.Load())
	isRefused := timeout > 0 && g.isShedding(timeout) && predictedWait > g.getMaxWait(timeout)/2
	if isRefused {
		g.trend.hasRefused.Store(true)
	}
	return isRefused
}

// Wait calls start with nil once the gate has room, which start should use before it returns. It passes
// Refusal instead if too little of timeout would remain. 0 means no timeout. The gate must not be open.
func (g *Gate) Wait(timeout time.Duration, start func(*wire.Error)) {
	g.trend.recordArrival(g.loop.Now())
	g.setWaiters(append(g.waiters, waiter{g.loop.Now(), timeout, start}))
}

// Enter counts a unit of work as in flight.
func (g *Gate) Enter() { g.inFlightCount++ }

// Leave undoes Enter.
func (g *Gate) Leave() {
	g.inFlightCount, g.lastLeaveAt, g.trend.hasProgressed = g.inFlightCount-1, g.loop.Now(), true
	g.deferStart()
}

// pauseSlot lowers the limit by one for duration.
func (g *Gate) pauseSlot(duration time.Duration) {
	g.pausedCount++
	g.loop.After(duration, func() {
		g.pausedCount--
		g.deferStart()
	})
}

// startOverdueWaiter starts the first waiter, even without room, if it has been the first for timeout.
func (g *Gate) startOverdueWaiter(timeout time.Duration) {
	if len(g.waiters) > 0 && g.loop.Now()-max(g.lastStartAt, g.waiters[0].arrivedAt) > timeout {
		g.isStartOverdue = true
		g.deferStart()
	}
}

// FailWaiters passes failure to the waiting transactions.
func (g *Gate) FailWaiters(failure *wire.Error) {
	failed := g.waiters
	g.setWaiters(nil)
	for _, next := range failed {
		next.start(failure)
	}
}

func (g *Gate) setWaiters(waiters []waiter) {
	g.waiters = waiters
	g.waiterCount.Store(int64(len(waiters)))
}

func (g *Gate) setLimit(limit float64) {
	g.limit = limit
	g.deferStart()
}

func (g *Gate) deferStart() {
	if len(g.waiters) > 0 && !g.isStartDeferred {
		g.isStartDeferred = true
		g.loop.Defer(g.startWaiters)
	}
}

func (g *Gate) startWaiters() {
	g.isStartDeferred = false
	for len(g.waiters) > 0 && (g.isStartOverdue || g.hasRoom()) {
		next := g.waiters[0]
		g.waiters[0] = waiter{}
		g.setWaiters(g.waiters[1:])
		if next.timeout > 0 && g.loop.Now()-next.arrivedAt > g.getMaxWait(next.timeout) {
			g.trend.hasRefused.Store(true)
			next.start(Refusal)
		} else {
			g.trend.startCount++
			g.isStartOverdue, g.lastStartAt = false, g.loop.Now()
			next.start(nil)
		}
	}
	g.isStartOverdue = false
}

func (g *Gate) isShedding(timeout time.Duration) bool {
	return time.Duration(g.trend.overloadDuration.Load()) >= timeout/2
}

func (g *Gate) getMaxWait(timeout time.Duration) time.Duration {
	if g.isShedding(timeout) {
		return timeout / sheddingDivisor
	}
	return timeout - min(timeout/2, sufficientRunTime)
}
