package loadcontrol

import (
	"sync/atomic"
	"time"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/eventloop"
)

// Refusal is the failure of a transaction that a Gate cannot start in time. It is immutable.
var Refusal = &wire.Error{Code: wire.ErrorCode_OVERLOADED, Message: "too many transactions are waiting for this one to start in time"}

// Gate counts the work in flight, and holds further transactions while that count is at a limit. It is
// confined to its loop, except where a method says otherwise.
type Gate struct {
	loop          eventloop.Loop
	limit         float64 // Invariant: at least 1.
	inFlightCount int

	waiters         []waiter     // In order of arrival.
	waiterCount     atomic.Int64 // Invariant: len(waiters).
	isStartDeferred bool
	headWait        atomic.Int64 // A time.Duration: the wait of the first waiter, at the latest arrival or start.
	lastLeaveAt     time.Duration
}

type waiter struct {
	arrivedAt, timeout time.Duration
	trend              *Trend
	start              func(*wire.Error)
}

// GetUsage returns the ratio of the work in flight to its limit.
func (g *Gate) GetUsage() float64 { return float64(g.inFlightCount) / g.limit }

// CountDemand returns the work in flight plus the waiting transactions.
func (g *Gate) CountDemand() int { return g.inFlightCount + len(g.waiters) }

// IsOpen reports whether a transaction may proceed without calling Wait.
func (g *Gate) IsOpen() bool { return len(g.waiters) == 0 && g.hasRoom() }

func (g *Gate) hasRoom() bool { return float64(g.inFlightCount+1) <= g.limit }

// HasWaiters may be called from any goroutine.
func (g *Gate) HasWaiters() bool { return g.waiterCount.Load() > 0 }

// TryRefuse reports whether a transaction with timeout should fail without calling Wait, which saves most
// of the cost of a refusal. It may be called from any goroutine.
func (g *Gate) TryRefuse(trend *Trend, timeout time.Duration) bool {
	return trend.isShedding(timeout) && trend.tryRefuse(2*time.Duration(g.headWait.Load()), timeout)
}

// Wait calls start with nil once the gate has room, which start should use before it returns. It passes
// Refusal instead if too little of timeout would remain. 0 means no timeout. The gate must not be open.
func (g *Gate) Wait(trend *Trend, timeout time.Duration, start func(*wire.Error)) {
	arrivalCount := 1
	if g.loop.Now()-g.lastLeaveAt > maxTrendInterval {
		arrivalCount = 0 // An outage, in which no work ends, is no overload.
	}
	trend.addCounts(g.loop.Now(), arrivalCount, 0)
	g.setWaiters(append(g.waiters, waiter{g.loop.Now(), timeout, trend, start}))
	g.headWait.Store(int64(g.loop.Now() - g.waiters[0].arrivedAt))
}

// Enter counts a unit of work as in flight.
func (g *Gate) Enter() { g.inFlightCount++ }

// Leave undoes Enter.
func (g *Gate) Leave() {
	g.inFlightCount, g.lastLeaveAt = g.inFlightCount-1, g.loop.Now()
	g.deferStart()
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
	for len(g.waiters) > 0 && g.hasRoom() {
		next := g.waiters[0]
		g.waiters[0] = waiter{}
		g.setWaiters(g.waiters[1:])
		wait := g.loop.Now() - next.arrivedAt
		if g.headWait.Store(int64(wait)); next.trend.tryRefuse(wait, next.timeout) {
			next.start(Refusal)
		} else {
			next.trend.addCounts(g.loop.Now(), 0, 1)
			next.start(nil)
		}
	}
}
