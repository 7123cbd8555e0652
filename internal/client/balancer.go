package client

import (
	"sync/atomic"
	"time"
)

// The measurements behind these values are in journal/client-cpu.md.
const (
	balancingInterval = 20 * time.Millisecond
	// The busy fractions of the first worker at which a worker is added or removed. Each worker in use
	// makes the batches of the others smaller.
	highUtilization = 0.7
	lowUtilization  = 0.3
	// txnsPerChoice consecutive transactions use one worker, and so can share a request to the oracle.
	txnsPerChoice = 32
)

// workerSet is what a balancer controls. Its methods are called on the first worker's loop.
type workerSet interface {
	// prepareWorker is called before the worker with index comes into use.
	prepareWorker(index uint32)
	setYielding(isYielding bool)
}

// balancer spreads transactions over as many workers as the load needs. It records the batches of the
// first worker, which is always in use.
type balancer struct {
	maxWorkerCount uint32
	workers        workerSet

	workerCount atomic.Uint32 // Invariant: in [1, maxWorkerCount].
	txnCount    atomic.Uint32 // Wraps around.

	// The other fields belong to the first worker's loop.

	intervalStart time.Time
	busyTime      time.Duration // Since intervalStart.
}

func newBalancer(maxWorkerCount int, workers workerSet) *balancer {
	b := &balancer{maxWorkerCount: uint32(maxWorkerCount), workers: workers, intervalStart: time.Now()}
	b.workerCount.Store(1)
	return b
}

// chooseWorker counts a transaction and returns the index of its worker.
func (b *balancer) chooseWorker() uint32 {
	return b.txnCount.Add(1) / txnsPerChoice % b.workerCount.Load()
}

func (b *balancer) recordBatch(start, end time.Time) {
	b.busyTime += end.Sub(start)
	elapsed := end.Sub(b.intervalStart)
	if elapsed < balancingInterval {
		return
	}
	utilization := b.busyTime.Seconds() / elapsed.Seconds()
	switch count := b.workerCount.Load(); {
	case utilization > highUtilization && count < b.maxWorkerCount:
		b.workers.prepareWorker(count)
		b.workerCount.Store(count + 1)
	case utilization < lowUtilization && count > 1:
		b.workerCount.Store(count - 1)
	}
	b.workers.setYielding(utilization >= lowUtilization)
	b.intervalStart, b.busyTime = end, 0
}
