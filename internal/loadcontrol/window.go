package loadcontrol

import (
	"math"
	"time"

	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/wire"
)

const (
	// targetDelay is the queue delay that keeps an overloaded leader busy: about one batch of its loop.
	targetDelay = 5 * time.Millisecond
	// minRoundDuration lets a burst drain within one round.
	minRoundDuration = 4 * targetDelay
	// baseLimit requests fill a leader's batches.
	baseLimit = 256
	// smallLimit lets a sender whose few requests all wait for locks continue. A limit falls below it only after
	// a whole round with more than smallLimitDelay, and by at most half per round.
	smallLimit      = 16
	smallLimitDelay = 4 * targetDelay
	// minLimit is one request in flight for that fraction of the time.
	minLimit = 1.0 / 32
	// maxPause bounds the time for which a limit with a fraction leaves room unused after a response.
	maxPause = time.Second
)

// Window is the Gate for the requests of one sender to one shard. Its limit follows the queue delay that
// the leader reports. One below smallLimit is rounded up, and a pause after each response offsets that.
type Window struct {
	Gate
	activeLimit adaptiveLimit // Applies unless isSuspended.
	isSuspended bool
	lowestDelay time.Duration // Of the round, so that only a standing queue counts.
	// averageLatency sets the pauses. With the latest one instead, the senders would synchronize and the queue oscillate.
	averageLatency time.Duration

	waitingReadCount int
}

// NewWindow returns an open window.
func NewWindow(loop eventloop.Loop) *Window {
	return &Window{
		Gate:        Gate{loop: loop, limit: baseLimit},
		activeLimit: adaptiveLimit{value: baseLimit, floor: smallLimit, base: baseLimit},
		lowestDelay: math.MaxInt64,
	}
}

// RecordResponse adapts the limit to response, whose request was sent at sentAt and has not left yet.
func (w *Window) RecordResponse(sentAt time.Duration, response *wire.Response) {
	w.lowestDelay = min(w.lowestDelay, time.Duration(response.QueueDelayUs)*time.Microsecond)
	now := w.loop.Now()
	if w.activeLimit.recordEnd(sentAt, now, minRoundDuration, w.inFlightCount) {
		w.endRound(now)
	}
	w.averageLatency += time.Duration(float64(now-sentAt-w.averageLatency) * min(w.activeLimit.value, 1.0/4))
	latency, limit := w.averageLatency, w.activeLimit.value
	if limit < smallLimit {
		w.pauseSlot(min(time.Duration(float64(latency)*(math.Ceil(limit)/limit-1)), maxPause))
	}
	// The requests of transactions that have waited for another shard may use all of the limit.
	w.startOverdueWaiter(2 * min(time.Duration(float64(latency)/min(limit, 1)), latency+maxPause))
}

func (w *Window) endRound(now time.Duration) {
	limit := &w.activeLimit
	limit.floor, limit.isSmall = smallLimit, limit.value < smallLimit || limit.value == smallLimit && w.lowestDelay > smallLimitDelay
	if limit.isSmall {
		// It counts as fully used, or one stall of the leader would take a rarely used limit to 1.
		limit.floor, limit.peakCount = minLimit, smallLimit
	}
	limit.endRound(now, float64(w.lowestDelay)/float64(targetDelay))
	w.lowestDelay = math.MaxInt64
	w.SetSuspended(w.isSuspended)
}

// SetSuspended lowers the limit while the shard has no responsive leader, so that its transactions take no
// locks on other shards.
func (w *Window) SetSuspended(isSuspended bool) {
	if w.isSuspended = isSuspended; isSuspended || w.activeLimit.value < smallLimit {
		w.setLimit(min(math.Ceil(w.activeLimit.value), smallLimit))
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
// A request of a commit counts as one once it is reported to wait for a lasting lock.
func (w *Window) BeginReadWait() { w.waitingReadCount++ }

// EndReadWait undoes BeginReadWait.
func (w *Window) EndReadWait() { w.waitingReadCount-- }

// CountWaitingReads returns the requests between BeginReadWait and EndReadWait.
func (w *Window) CountWaitingReads() int { return w.waitingReadCount }
