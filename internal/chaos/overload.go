package chaos

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"
)

const (
	overloadMemoryLimitMiB = 1024
	overloadFactor         = 3
	peakWorkerCount        = 1024
	// overloadLayoutRate spreads the keys so that the processors limit the rate, not contention.
	overloadLayoutRate = 400_000
	// baselineFraction of the peak is offered before and after the overload.
	baselineFraction = 0.25
	recoveryWindow   = 250 * time.Millisecond
	targetP99        = 25.0 // In milliseconds.
)

// runOverload measures the peak in a closed loop, and then offers a multiple of it in an open loop.
func runOverload(r *run) error {
	runPhase := func(rate float64, workerCount int, duration time.Duration) *workload {
		config := r.newWorkloadConfig("load", txnMix{}, overloadLayoutRate)
		config.Rate, config.WorkerCount = int(rate), workerCount
		w := r.startWorkload(config)
		_ = sleep(r.ctx, duration) // Run reports an interruption.
		w.stopStarting()
		return w
	}
	closedLoop := runPhase(0, peakWorkerCount, 3*time.Second)
	peak := closedLoop.stop().computeGoodput(closedLoop.startedAt+time.Second, closedLoop.stoppedAt)
	if peak == 0 {
		return errors.New("the closed loop committed no transaction")
	}
	before := runPhase(baselineFraction*peak, 0, 2*time.Second)
	overload := runPhase(overloadFactor*peak, 0, r.Duration)
	after := runPhase(baselineFraction*peak, 0, 5*time.Second)
	r.stopWorkloads()

	goodput := overload.samples.computeGoodput(overload.startedAt, overload.stoppedAt)
	baselineP99 := before.samples.selectScheduled(before.startedAt+time.Second, before.stoppedAt).computePercentile(99)
	r.addFigure("peak_txn_per_s", peak)
	r.addFigure("offered_txn_per_s", float64(len(overload.samples))/(overload.stoppedAt-overload.startedAt).Seconds())
	r.addFigure("goodput_txn_per_s", goodput)
	r.addFigure("goodput_percent_of_peak", 100*goodput/peak)
	r.addFigure("baseline_p99_ms", baselineP99)
	r.addFigure("p99_recovery_ms", convertToMilliseconds(measureRecovery(after, max(2*baselineP99, targetP99))))
	return r.checkPeakMemory()
}

// measureRecovery returns the time until two consecutive windows of w have a p99 within limit.
func measureRecovery(w *workload, limit float64) time.Duration {
	isRecovered := func(start time.Duration) bool {
		return w.samples.selectScheduled(start, start+recoveryWindow).computePercentile(99) <= limit
	}
	start := w.startedAt
	for start < w.stoppedAt && (!isRecovered(start) || !isRecovered(start+recoveryWindow)) {
		start += recoveryWindow
	}
	return start - w.startedAt
}

// checkPeakMemory requires that no node has exceeded its memory limit.
func (r *run) checkPeakMemory() error {
	for node := range r.NodeCount {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", r.cluster.PID(node)))
		if err != nil {
			return err
		}
		var peakKiB int
		_, field, _ := strings.Cut(string(status), "VmHWM:")
		if _, err := fmt.Sscan(field, &peakKiB); err != nil {
			return fmt.Errorf("parse the peak resident set size of node %d: %w", node+1, err)
		}
		r.raiseFigure("node_peak_rss_mib", float64(peakKiB>>10))
		if peakKiB>>10 > overloadMemoryLimitMiB {
			return fmt.Errorf("node %d used %d MiB, above its limit of %d MiB", node+1, peakKiB>>10, overloadMemoryLimitMiB)
		}
	}
	return nil
}
