package loadcontrol

import (
	"math"
	"time"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/eventloop"
)

const (
	// targetDelay is the queue delay that keeps an overloaded leader busy: a few batches of its loop.
	targetDelay = 10 * time.Millisecond
	// minRoundDuration lets a burst drain within one round, so that only a standing queue counts.
	minRoundDuration = 2 * targetDelay
	// baseLimit is the lowest limit while the leader reports no queue. It fills the leader's batches.
	baseLimit = 256
	// suspendedLimit lets a sender whose few requests all wait for locks continue.
	suspendedLimit = 16
)

// round is the period between two changes of a limit. It ends when work that started during it ends.
type round struct {
	start     time.Duration
	peakCount int // The most work in flight.
}

// recordEnd reports whether the end of work that started at startedAt, among inFlightCount, ends the round.
func (r *round) recordEnd(startedAt, now time.Duration, inFlightCount int) bool {
	r.peakCount = max(r.peakCount, inFlightCount, 1)
	return startedAt >= r.start && now-r.start >= minRoundDuration
}

// scaleLimit multiplies limit by factor, which is at least 1/2. The added root favours small limits, so that
// senders who measure the same factor converge to the same limit.
func scaleLimit(limit, factor float64) float64 { return limit*factor + math.Sqrt(limit)/2 }

// Window is the Gate for the requests of one sender to one shard. After each round it scales its limit by
// the ratio of targetDelay to the lowest queue delay that the leader has reported in that round.
type Window struct {
	Gate
	activeLimit float64 // The limit unless isSuspended.
	isSuspended bool
	round       round
	lowestDelay time.Duration
}

// NewWindow returns an open window.
func NewWindow(loop eventloop.Loop) *Window {
	return &Window{Gate: Gate{loop: loop, limit: baseLimit}, activeLimit: baseLimit, lowestDelay: math.MaxInt64}
}

// RecordResponse adapts the limit to response, whose request was sent at sentAt and has not left yet.
func (w *Window) RecordResponse(sentAt time.Duration, response *wire.Response) {
	w.lowestDelay = min(w.lowestDelay, time.Duration(response.QueueDelayUs)*time.Microsecond)
	if !w.round.recordEnd(sentAt, w.loop.Now(), w.inFlightCount) {
		return
	}
	// An unused part of the limit would delay a reduction, and let a stalled leader be flooded.
	maxLimit := 2 * float64(w.round.peakCount)
	factor := float64(targetDelay) / float64(min(max(w.lowestDelay, targetDelay/2), 2*targetDelay))
	if factor < 1 {
		w.activeLimit = scaleLimit(min(w.activeLimit, maxLimit), factor)
	} else {
		w.activeLimit = min(scaleLimit(w.activeLimit, factor), max(maxLimit, baseLimit))
	}
	w.round, w.lowestDelay = round{start: w.loop.Now()}, math.MaxInt64
	w.SetSuspended(w.isSuspended)
}

// SetSuspended lowers the limit while the shard has no responsive leader, so that its transactions take no
// locks on other shards.
func (w *Window) SetSuspended(isSuspended bool) {
	if w.isSuspended = isSuspended; isSuspended {
		w.setLimit(min(w.activeLimit, suspendedLimit))
	} else {
		w.setLimit(w.activeLimit)
	}
}

// Reset discards the measurements of the shard's previous leader.
func (w *Window) Reset() {
	w.activeLimit = baseLimit
	w.trend.overloadDuration.Store(0)
	w.SetSuspended(false)
}
