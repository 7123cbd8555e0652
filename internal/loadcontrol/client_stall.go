package loadcontrol

import (
	"time"

	"github.com/primakv/primakv/internal/wire"
)

// This file raises the limit of a ClientWindow whose transactions end no round.

const (
	// stallTimeout is the time without the end of a transaction after which a full window grows.
	stallTimeout = time.Second
	// idleTimeout is the time without a step in progress after which a full window grows. It lets the
	// transactions that have just started reach their first step.
	idleTimeout = minTargetLatency / 4
)

// Wait is Gate.Wait.
func (w *ClientWindow) Wait(timeout time.Duration, start func(*wire.Error)) {
	w.Gate.Wait(timeout, start)
	w.scheduleStallCheck()
	w.scheduleIdleCheck()
	w.scheduleReadCheck()
}

// SetReadCounter sets the function that sums Window.CountWaitingReads over the coordinator's shards.
func (w *ClientWindow) SetReadCounter(countWaitingReads func() int) {
	w.countWaitingReads = countWaitingReads
}

// scheduleReadCheck leaves a small limit of a client with a delegate to checkStall. Only an overload by many such
// clients causes one, and their few reads then often all wait for locks.
func (w *ClientWindow) scheduleReadCheck() {
	if (w.isDirect || w.limit >= initialTxnLimit) && w.countWaitingReads != nil && !w.isReadCheckScheduled && w.HasWaiters() {
		w.isReadCheckScheduled = true
		w.loop.After(idleTimeout, w.checkReads)
	}
}

// checkReads raises a limit whose steps are all reads that have left their leaders' queues, and wait for locks.
// Commits that wait for lasting locks count as such reads.
func (w *ClientWindow) checkReads() {
	if w.activeStepCount > 0 && w.countWaitingReads() >= w.activeStepCount {
		w.doubleLimit()
	}
	w.isReadCheckScheduled = false
	w.scheduleReadCheck()
}

func (w *ClientWindow) scheduleIdleCheck() {
	if w.activeStepCount == 0 && !w.isIdleCheckScheduled && w.HasWaiters() {
		w.isIdleCheckScheduled, w.hasStepBegun = true, false
		w.loop.After(idleTimeout, w.checkIdle)
	}
}

// checkIdle raises a limit whose transactions are all in application code, where they cause no load.
func (w *ClientWindow) checkIdle() {
	if !w.hasStepBegun {
		w.doubleLimit()
	}
	w.isIdleCheckScheduled = false
	w.scheduleIdleCheck()
}

// doubleLimit does nothing while the oracle is awaited, because no new transaction could proceed.
func (w *ClientWindow) doubleLimit() {
	if w.pendingRequestCount == 0 {
		w.SetLimit(max(w.limit, 2*float64(w.inFlightCount)))
	}
}

func (w *ClientWindow) scheduleStallCheck() {
	if !w.isStallCheckScheduled && w.HasWaiters() {
		w.isStallCheckScheduled = true
		w.loop.After(stallTimeout, w.checkStall)
	}
}

// checkStall raises a limit under which no transaction ends. They may be long, or wait for locks that only
// a transaction that has not started can release.
func (w *ClientWindow) checkStall() {
	if w.loop.Now()-w.lastLeaveAt >= stallTimeout {
		w.doubleLimit()
	}
	w.scheduleReadCheck()
	w.isStallCheckScheduled = false
	w.scheduleStallCheck()
}
