package loadcontrol

import (
	"math"
	"time"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/eventloop"
)

const (
	// targetDelay is the queue delay that keeps an overloaded leader busy: about one batch of its loop.
	targetDelay = 5 * time.Millisecond
	// minRoundDuration lets a burst drain within one round.
	minRoundDuration = 4 * targetDelay
	// baseLimit requests fill a leader's batches.
	baseLimit = 256
	// minLimit lets a sender whose few requests all wait for locks continue. Below it, the transactions that
	// have waited for another shard could use all of the limit.
	minLimit = 16
)

// Window is the Gate for the requests of one sender to one shard. Its limit follows the queue delay that
// the leader reports.
type Window struct {
	Gate
	activeLimit adaptiveLimit // Applies unless isSuspended.
	isSuspended bool
	lowestDelay time.Duration // Of the round, so that only a standing queue counts.

	waitingReadCount int
}

// NewWindow returns an open window.
func NewWindow(loop eventloop.Loop) *Window {
	return &Window{
		Gate:        Gate{loop: loop, limit: baseLimit},
		activeLimit: adaptiveLimit{value: baseLimit, floor: minLimit, base: baseLimit},
		lowestDelay: math.MaxInt64,
	}
}

// RecordResponse adapts the limit to response, whose request was sent at sentAt and has not left yet.
func (w *Window) RecordResponse(sentAt time.Duration, response *wire.Response) {
	w.lowestDelay = min(w.lowestDelay, time.Duration(response.QueueDelayUs)*time.Microsecond)
	if now := w.loop.Now(); w.activeLimit.recordEnd(sentAt, now, minRoundDuration, w.inFlightCount) {
		w.activeLimit.endRound(now, float64(w.lowestDelay)/float64(targetDelay))
		w.lowestDelay = math.MaxInt64
		w.SetSuspended(w.isSuspended)
	}
}

// SetSuspended lowers the limit while the shard has no responsive leader, so that its transactions take no
// locks on other shards.
func (w *Window) SetSuspended(isSuspended bool) {
	if w.isSuspended = isSuspended; isSuspended {
		w.setLimit(minLimit)
	} else {
		w.setLimit(w.activeLimit.value)
	}
}

// Reset discards the measurements of the shard's previous leader.
func (w *Window) Reset() {
	w.activeLimit.value = baseLimit
	w.trend.overloadDuration.Store(0)
	w.SetSuspended(false)
}

// BeginReadWait counts a read or scan that has left the leader's queue without a result, as when it waits for a lock.
func (w *Window) BeginReadWait() { w.waitingReadCount++ }

// EndReadWait undoes BeginReadWait.
func (w *Window) EndReadWait() { w.waitingReadCount-- }

// CountWaitingReads returns the reads and scans between BeginReadWait and EndReadWait.
func (w *Window) CountWaitingReads() int { return w.waitingReadCount }
