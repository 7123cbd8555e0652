package loadcontrol

import (
	"time"

	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

const (
	// directTargetLatency lets a claim lock its entry before the reservation expires, after 500 ms. A lower
	// target would starve a client on a slow machine.
	directTargetLatency = 250 * time.Millisecond
	// minTargetLatency is for a client with a delegate. At its small limits, adaptiveLimit scales it to about
	// directTargetLatency.
	minTargetLatency = 100 * time.Millisecond
	// roundTripsPerStep covers a commit, with its waits for batches, on a distant network.
	roundTripsPerStep = 8
	// txnsPerNode, in progress in all clients together, fill the batches of a node.
	txnsPerNode = 512
	// maxSlowTxnCount, in progress in all clients together, is the most for which a latency above directTargetLatency
	// does not count as load. Each slow transaction adds heartbeats, status queries and pings for as long as it lasts,
	// so with txnsPerNode of them a large cluster that has fallen behind would complete ever fewer.
	maxSlowTxnCount = 3 * txnsPerNode
	// initialTxnLimit keeps thousands of new clients from flooding the cluster before their first steps end.
	initialTxnLimit = 16
	// baseTxnLimit transactions fill the batches of a client.
	baseTxnLimit = 1024
)

// ClientWindow is the Gate for the transactions of one coordinator. Its limit follows the latency of their
// reads, scans and commits, called steps.
//
// That covers the queues that no leader can measure, such as those for a processor or a link. Latency may
// have other causes than load, so it counts only while the whole cluster has more than txnsPerNode
// transactions per node in progress, or more than maxSlowTxnCount slow ones. The progress of the timestamps
// tells that to all clients alike.
type ClientWindow struct {
	Gate
	activeLimit adaptiveLimit
	isDirect    bool
	// The steps of the round, and the sum of their latencies.
	stepCount  int
	latencySum time.Duration

	lowestRoundTrip                     time.Duration // Of roundTripCount requests to the oracle, which bypass the nodes' queues.
	roundTripCount, pendingRequestCount int

	turnover, slowTurnover turnoverMeter // Of txnsPerNode per node, and of maxSlowTxnCount.

	isStallCheckScheduled bool

	activeStepCount      int
	isIdleCheckScheduled bool
	hasStepBegun         bool // Since the idle check was scheduled.

	countWaitingReads    func() int // Nil until SetReadCounter.
	isReadCheckScheduled bool
}

// NewClientWindow returns an open window for a cluster in which nodeCount nodes lead shards.
func NewClientWindow(loop eventloop.Loop, nodeCount int) *ClientWindow {
	return &ClientWindow{
		Gate:            Gate{loop: loop, limit: initialTxnLimit},
		activeLimit:     adaptiveLimit{value: initialTxnLimit, floor: 1, base: baseTxnLimit},
		lowestRoundTrip: time.Hour,
		turnover:        turnoverMeter{txnCount: uint64(txnsPerNode * nodeCount)},
		slowTurnover:    turnoverMeter{txnCount: maxSlowTxnCount},
	}
}

// SetDirect tells whether the coordinator sends its requests to the leaders itself.
func (w *ClientWindow) SetDirect(isDirect bool) {
	w.isDirect = isDirect
	w.scheduleReadCheck()
}

// BeginOracleRequest must be followed by EndOracleRequest.
func (w *ClientWindow) BeginOracleRequest() { w.pendingRequestCount++ }

// EndOracleRequest records the end of a request for a timestamp.
func (w *ClientWindow) EndOracleRequest(startedAt time.Duration, failure *wire.Error) {
	if w.pendingRequestCount--; failure != nil {
		w.FailWaiters(failure)
	} else {
		w.lowestRoundTrip, w.roundTripCount = min(w.lowestRoundTrip, w.loop.Now()-startedAt), w.roundTripCount+1
	}
}

// RecordTimestamp records a timestamp that the oracle has just issued.
func (w *ClientWindow) RecordTimestamp(ts keyspace.Timestamp) {
	w.turnover.recordTimestamp(ts, w.loop.Now())
	w.slowTurnover.recordTimestamp(ts, w.loop.Now())
}

// BeginStep must be followed by EndStep.
func (w *ClientWindow) BeginStep() { w.activeStepCount, w.hasStepBegun = w.activeStepCount+1, true }

// EndStep undoes BeginStep.
func (w *ClientWindow) EndStep() {
	w.activeStepCount--
	w.scheduleIdleCheck()
}

// RecordStep adapts the limit to a step that started at startedAt, and whose transaction has not left yet.
func (w *ClientWindow) RecordStep(startedAt time.Duration) {
	now := w.loop.Now()
	target := max(minTargetLatency, min(w.turnover.duration, max(directTargetLatency, w.slowTurnover.duration)))
	if w.isDirect {
		target = max(target, directTargetLatency)
	}
	// A client that joins a busy cluster needs many samples for one that has hardly waited.
	if w.roundTripCount >= txnsPerNode || w.roundTripCount > 0 && w.turnover.latestDuration == 0 {
		target = max(target, roundTripsPerStep*w.lowestRoundTrip)
	}
	// The bound keeps a few long waits, as for a lock or a failed shard, from lowering the limit.
	w.latencySum += min(now-startedAt, maxDelayRatio*target)
	w.stepCount++
	if meanLatency := w.latencySum / time.Duration(w.stepCount); w.activeLimit.recordEnd(startedAt, now, meanLatency, w.inFlightCount) {
		w.activeLimit.endRound(now, float64(meanLatency)/float64(target))
		w.latencySum, w.stepCount = 0, 0
		w.setLimit(w.activeLimit.value)
	}
}

// GetLimit returns the number of transactions that may be in progress.
func (w *ClientWindow) GetLimit() float64 { return w.limit }

// SetLimit replaces the limit, which must be at least 1. It continues to adapt.
func (w *ClientWindow) SetLimit(limit float64) {
	w.activeLimit.value = limit
	w.setLimit(limit)
}
