package loadcontrol

import (
	"math"
	"time"

	"github.com/primakv/primakv/internal/eventloop"
)

const (
	// stepsPerNode, in flight from all clients together, fill the batches of a node.
	stepsPerNode = 512
	// minSlowLatency exceeds a step's latency below saturation on a fast network.
	minSlowLatency = 50 * time.Millisecond
	growthFactor   = 1.0625
	checkInterval  = time.Second
	// peakRateLifetime is the time constant of its decay, which outlasts a slow node.
	peakRateLifetime = 20 * time.Second
	// maxTimestampGap is below the range that a new leader of the oracle skips.
	maxTimestampGap = 1 << 20
)

// ClientWindow is the Gate for the new transactions of one coordinator. It counts the reads, scans and
// commits in progress, called steps, and has a limit only while most transactions are slow.
//
// It covers what a Window cannot: a shortage of the client's own CPU or link, and so many clients that one
// request from each to each shard is too much. Latency may have other causes, so the limits of all clients
// together never fall below stepsPerNode for each node. Nor does a limit fall below what the client's recent
// demand needs without being slow: its share would shrink with the limit, and the limit with the share.
type ClientWindow struct {
	Gate
	clusterLimit float64
	// The coordinator's share of the cluster's load is the ratio of these recent counts of timestamps.
	ownCount, issuedCount float64

	txnCount              int     // The transactions that have started in round, less those that waited at its start.
	averageRate, peakRate float64 // Arrivals per second.

	lowestLatency                   time.Duration
	round                           round
	stepCount, slowCount, fastCount int // In round.
	lastStepAt                      time.Duration
	isCheckScheduled                bool
}

// NewClientWindow returns an open window for a cluster in which nodeCount nodes lead shards.
func NewClientWindow(loop eventloop.Loop, nodeCount int) *ClientWindow {
	return &ClientWindow{Gate: Gate{loop: loop, limit: math.Inf(1)}, clusterLimit: float64(stepsPerNode * nodeCount), lowestLatency: time.Hour}
}

// RecordTimestamp counts a timestamp of this coordinator, which is issuedCount timestamps above its previous one.
func (w *ClientWindow) RecordTimestamp(issuedCount uint64) {
	if w.txnCount++; issuedCount > maxTimestampGap {
		return
	}
	w.ownCount, w.issuedCount = w.ownCount+1, w.issuedCount+float64(issuedCount)
	if w.issuedCount > 4*w.clusterLimit {
		w.ownCount, w.issuedCount = w.ownCount*2*w.clusterLimit/w.issuedCount, 2*w.clusterLimit
	}
}

// RecordStep adapts the limit to a step that started at startedAt and has not left yet. longestLatency is
// that of the transaction's steps so far.
func (w *ClientWindow) RecordStep(startedAt, longestLatency time.Duration) {
	now := w.loop.Now()
	w.lowestLatency, w.lastStepAt = min(w.lowestLatency, longestLatency), now
	// On a distant network, a commit with its batching takes many round trips.
	slowLatency := minSlowLatency + min(16*w.lowestLatency, minSlowLatency+4*w.lowestLatency)
	if w.stepCount++; longestLatency > slowLatency {
		w.slowCount++
	} else if longestLatency < slowLatency/2 {
		w.fastCount++
	}
	// Without a limit, there is no earlier change whose effect must be awaited.
	if w.round.recordEnd(startedAt, now, w.inFlightCount) || math.IsInf(w.limit, 1) && now-w.round.start >= minRoundDuration {
		w.updateRates(now - w.round.start)
		w.setLimit(max(w.computeLimit(), w.peakRate*slowLatency.Seconds()))
		w.round, w.stepCount, w.slowCount, w.fastCount = round{start: now}, 0, 0, 0
		w.scheduleCheck()
	}
}

func (w *ClientWindow) computeLimit() float64 {
	factor := min(1.5-float64(w.slowCount)/float64(w.stepCount), 1)
	if 2*w.fastCount > w.stepCount {
		factor = growthFactor
	}
	limit := max(scaleLimit(min(w.limit, float64(w.round.peakCount)), factor), w.clusterLimit*w.ownCount/max(w.issuedCount, 1))
	if factor >= 1 {
		return max(limit, w.limit)
	}
	return limit
}

func (w *ClientWindow) updateRates(roundDuration time.Duration) {
	arrivalCount := max(w.txnCount+len(w.waiters), 0)
	w.averageRate = (w.averageRate*minTrendInterval.Seconds() + float64(arrivalCount)) / (minTrendInterval + roundDuration).Seconds()
	w.peakRate = max(w.peakRate*math.Exp(-roundDuration.Seconds()/peakRateLifetime.Seconds()), w.averageRate)
	w.txnCount = -len(w.waiters)
}

func (w *ClientWindow) scheduleCheck() {
	if !w.isCheckScheduled && !math.IsInf(w.limit, 1) {
		w.isCheckScheduled = true
		w.loop.After(checkInterval, w.checkLimit)
	}
}

// checkLimit removes a limit that holds nothing back. It raises one under which no step ends, because the
// steps may be waiting for locks that only a new transaction of this client can release.
func (w *ClientWindow) checkLimit() {
	switch now := w.loop.Now(); {
	case !w.HasWaiters() && now-w.trend.intervalStart >= checkInterval:
		w.setLimit(math.Inf(1))
	case now-w.lastStepAt >= checkInterval:
		w.setLimit(max(w.limit, 2*float64(w.inFlightCount)))
	}
	w.isCheckScheduled = false
	w.scheduleCheck()
}
