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
	// stallTimeout is the time without the end of any step after which a limit is lifted. The steps may be
	// waiting for locks that only a new transaction of this client can release.
	stallTimeout = time.Second
)

// ClientWindow is the Gate for the new transactions of one coordinator. It counts the reads, scans and
// commits in progress, called steps, and has a limit only while most transactions are slow.
//
// It covers what a Window cannot: a shortage of the client's own CPU or link, and so many clients that one
// request from each to each shard is too much. Latency may have other causes, so the limits of all clients
// together never fall below stepsPerNode for each node.
type ClientWindow struct {
	Gate
	clusterLimit float64
	// The coordinator's share of the cluster's load is the ratio of these recent counts of timestamps.
	ownCount, issuedCount float64

	lowestLatency         time.Duration
	round                 round
	stepCount, slowCount  int // In round.
	lastStepAt            time.Duration
	isStallCheckScheduled bool
}

// NewClientWindow returns an open window for a cluster in which nodeCount nodes lead shards.
func NewClientWindow(loop eventloop.Loop, nodeCount int) *ClientWindow {
	return &ClientWindow{Gate: Gate{loop: loop, limit: math.Inf(1)}, clusterLimit: float64(stepsPerNode * nodeCount), lowestLatency: time.Hour}
}

// RecordTimestamp counts a timestamp of this coordinator, which is issuedCount timestamps above its previous one.
func (w *ClientWindow) RecordTimestamp(issuedCount uint64) {
	// The oracle skips a range at a leader change.
	w.ownCount, w.issuedCount = w.ownCount+1, w.issuedCount+min(float64(issuedCount), w.clusterLimit)
	if w.issuedCount > 16*w.clusterLimit {
		w.ownCount, w.issuedCount = w.ownCount/2, w.issuedCount/2
	}
}

// RecordStep adapts the limit to a step that started at startedAt and has not left yet. longestLatency is
// that of the transaction's steps so far.
func (w *ClientWindow) RecordStep(startedAt, longestLatency time.Duration) {
	now := w.loop.Now()
	w.lowestLatency, w.lastStepAt = min(w.lowestLatency, longestLatency), now
	// On a distant network, a commit with its batching takes many round trips.
	if w.stepCount++; longestLatency > minSlowLatency+min(16*w.lowestLatency, minSlowLatency+4*w.lowestLatency) {
		w.slowCount++
	}
	if w.round.recordEnd(startedAt, now, w.inFlightCount) {
		w.setLimit(w.computeLimit())
		w.round, w.stepCount, w.slowCount = round{start: now}, 0, 0
		w.scheduleStallCheck()
	}
}

func (w *ClientWindow) computeLimit() float64 {
	inUse, factor := min(w.limit, float64(w.round.peakCount)), 1.5-float64(w.slowCount)/float64(w.stepCount)
	if factor >= 1 && inUse <= w.limit/2 {
		return math.Inf(1)
	}
	return max(scaleLimit(inUse, factor), w.clusterLimit*w.ownCount/max(w.issuedCount, 1))
}

func (w *ClientWindow) scheduleStallCheck() {
	if w.isStallCheckScheduled || math.IsInf(w.limit, 1) {
		return
	}
	w.isStallCheckScheduled = true
	w.loop.After(w.lastStepAt+stallTimeout-w.loop.Now(), func() {
		if w.isStallCheckScheduled = false; w.loop.Now()-w.lastStepAt >= stallTimeout {
			w.liftLimit()
		}
		w.scheduleStallCheck()
	})
}

// liftLimit only doubles the steps in flight if transactions are waiting, because the cluster may be overloaded.
func (w *ClientWindow) liftLimit() {
	if w.lastStepAt = w.loop.Now(); w.HasWaiters() {
		w.setLimit(max(w.limit, 2*float64(w.inFlightCount)))
	} else {
		w.setLimit(math.Inf(1))
	}
}
