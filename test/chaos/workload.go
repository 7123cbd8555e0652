package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// txnTimeout is shorter than many faults, so that some outcomes stay unknown.
	txnTimeout = 2 * time.Second
	// maxTxnsInFlight bounds an open loop. A transaction beyond it counts as failed.
	maxTxnsInFlight = 500_000
)

// workloadConfig is sent to child processes.
type workloadConfig struct {
	Layout      keyLayout
	Mix         txnMix
	Seed        uint64
	Rate        int // Transactions per second of an open loop, or 0.
	WorkerCount int // The concurrency of a closed loop, or 0.
	// ForbidsFailures makes every failed transaction a violation.
	ForbidsFailures bool
}

// workload runs random transactions until it is stopped.
type workload struct {
	workloadConfig
	session       session
	onViolation   func(error)
	isStopped     atomic.Bool
	startedCount  atomic.Uint64
	inFlightCount atomic.Int64
	goroutines    sync.WaitGroup
	startedAt     time.Duration
	stoppedAt     time.Duration // When it stopped starting transactions.

	mutex   sync.Mutex
	samples samples
}

func startWorkload(ctx context.Context, config workloadConfig, s session, onViolation func(error)) *workload {
	w := &workload{workloadConfig: config, session: s, onViolation: onViolation, startedAt: readClock()}
	if config.Rate > 0 {
		w.goroutines.Go(func() { w.runOpenLoop(ctx) })
	}
	for range config.WorkerCount {
		w.goroutines.Go(func() {
			for !w.isStopped.Load() && ctx.Err() == nil {
				w.runMeasuredTxn(ctx, readClock())
			}
		})
	}
	return w
}

// stopStarting lets the transactions in flight continue.
func (w *workload) stopStarting() {
	if !w.isStopped.Swap(true) {
		w.stoppedAt = readClock()
	}
}

// stop returns all samples once the transactions in flight have ended. It may be repeated.
func (w *workload) stop() samples {
	w.stopStarting()
	w.goroutines.Wait()
	return w.samples
}

func (w *workload) runOpenLoop(ctx context.Context) {
	for index := time.Duration(0); !w.isStopped.Load() && ctx.Err() == nil; index++ {
		scheduled := w.startedAt + time.Duration(float64(index)*float64(time.Second)/float64(w.Rate))
		time.Sleep(scheduled - readClock())
		if w.inFlightCount.Load() >= maxTxnsInFlight {
			w.addSample(sample{scheduled: scheduled, latency: txnTimeout, isFailed: true})
			continue
		}
		w.inFlightCount.Add(1)
		w.goroutines.Go(func() {
			defer w.inFlightCount.Add(-1)
			w.runMeasuredTxn(ctx, scheduled)
		})
	}
}

func (w *workload) runMeasuredTxn(ctx context.Context, scheduled time.Duration) {
	// A child of a cancellable ctx would take that context's mutex twice, in contention with all others.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), txnTimeout)
	defer cancel()
	isWriter, err := w.runRandomTxn(ctx, rand.New(rand.NewPCG(w.Seed, w.startedCount.Add(1))))
	if err != nil && (w.ForbidsFailures || !isDocumentedFailure(err)) {
		w.onViolation(fmt.Errorf("a transaction failed with an unexpected error: %w", err))
	}
	if isWriter || err != nil {
		w.addSample(sample{scheduled: scheduled, latency: readClock() - scheduled, isFailed: err != nil})
	}
}

func (w *workload) addSample(s sample) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.samples = append(w.samples, s)
}

// newWorkloadConfig returns an open loop on all shards. Equal names and rates give equal keys.
func (r *run) newWorkloadConfig(name string, mix txnMix, rate int) workloadConfig {
	layout := newKeyLayout(r.keyPrefix+name+"/", findShardTags(r.ShardCount), rate)
	return workloadConfig{Layout: layout, Mix: mix, Seed: r.random.Uint64(), Rate: rate}
}

// startWorkload starts a workload that ends with the scenario at the latest.
func (r *run) startWorkload(config workloadConfig) *workload {
	w := startWorkload(r.ctx, config, r.session, r.addViolation)
	r.workloads = append(r.workloads, w)
	return w
}

func (r *run) startBackgroundWorkload() *workload {
	return r.startWorkload(r.newWorkloadConfig("background", fullMix, r.Rate))
}

func (r *run) stopWorkloads() {
	for _, w := range r.workloads {
		w.stopStarting()
	}
	for _, w := range r.workloads {
		w.stop()
	}
}
