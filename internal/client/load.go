package client

import (
	"sync/atomic"
	"time"
)

// The measurements behind these values are in journal/client-cpu.md.
const (
	loadWindow = 20 * time.Millisecond
	// batchingRate is the number of transactions per second from which requests wait for each other.
	// It exceeds the rate of transactions that are serialized by one key, which any delay would lower.
	batchingRate   = 8000
	batchingLinger = 200 * time.Microsecond
	// The busy fractions of the first lane at which a lane is added or removed. Each lane in use makes
	// the batches of the others smaller.
	highUtilization = 0.7
	lowUtilization  = 0.3
	// laneRunLength consecutive transactions use one lane, and so can share a request to the oracle.
	laneRunLength = 32
)

// laneSet is what a loadController controls. Its methods are called on the first lane's loop.
type laneSet interface {
	// prepareLane is called before the lane with index comes into use.
	prepareLane(index uint32)
	setBatching(isBatching bool)
}

// loadController adapts the number of lanes in use and the batching of requests to the load. It
// records the batches of the first lane, which is always in use.
type loadController struct {
	maxLaneCount uint32
	lanes        laneSet

	laneCount atomic.Uint32 // Invariant: in [1, maxLaneCount].
	txnCount  atomic.Uint32 // Wraps around.

	// The other fields belong to the first lane's loop.

	windowStart    time.Time
	windowTxnCount uint32        // txnCount at windowStart.
	busyTime       time.Duration // Since windowStart.
	isBatching     bool
}

func newLoadController(maxLaneCount int, lanes laneSet) *loadController {
	l := &loadController{maxLaneCount: uint32(maxLaneCount), lanes: lanes, windowStart: time.Now()}
	l.laneCount.Store(1)
	return l
}

// chooseLane counts a transaction and returns the index of its lane.
func (l *loadController) chooseLane() uint32 {
	return l.txnCount.Add(1) / laneRunLength % l.laneCount.Load()
}

func (l *loadController) recordBatch(start, end time.Time) {
	l.busyTime += end.Sub(start)
	elapsed := end.Sub(l.windowStart)
	if elapsed < loadWindow {
		return
	}
	switch count, utilization := l.laneCount.Load(), l.busyTime.Seconds()/elapsed.Seconds(); {
	case utilization > highUtilization && count < l.maxLaneCount:
		l.lanes.prepareLane(count)
		l.laneCount.Store(count + 1)
	case utilization < lowUtilization && count > 1:
		l.laneCount.Store(count - 1)
	}
	txnCount := l.txnCount.Load()
	if isBatching := float64(txnCount-l.windowTxnCount)/elapsed.Seconds() >= batchingRate; isBatching != l.isBatching {
		l.isBatching = isBatching
		l.lanes.setBatching(isBatching)
	}
	l.windowStart, l.windowTxnCount, l.busyTime = end, txnCount, 0
}
