package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv/internal/bench"
)

const (
	// idleDuration is both the time in which a new cluster settles, and that in which its idle cost is measured.
	idleDuration = 3 * time.Second
	// windowMargin keeps the samples within the measured time, whose start the progress lines give in whole seconds.
	windowMargin = time.Second
	minDuration  = 4 * windowMargin
)

// report ends with the costs, so that they end the long line of JSON.
type report struct {
	Seed uint64 `json:"seed"`
	bench.Result
	LoadKeysPerSecond float64 `json:"load_keys_per_s,omitempty"`

	IdleCores             float64 `json:"idle_cores"`
	IdleSegmentsPerSecond float64 `json:"idle_segments_per_s"`

	// The segments include the generator's. The other costs are those of the nodes.
	SegmentsPerTxn       float64 `json:"segments_per_txn"`
	WakeupsPerTxn        float64 `json:"wakeups_per_txn"`
	ReadsAndWritesPerTxn float64 `json:"read_write_calls_per_txn"`
	AllocationsPerTxn    float64 `json:"allocations_per_txn"`
	AllocatedBytesPerTxn float64 `json:"allocated_bytes_per_txn"`
	WrittenBytesPerTxn   float64 `json:"written_bytes_per_txn"`

	ConnectionCount     float64    `json:"connections"`
	NewTermCount        float64    `json:"new_terms"`           // Since the cluster was idle.
	CompactionDebtMiB   [2]float64 `json:"compaction_debt_mib"` // At the start and the end of the measured time.
	PeakResidentMiB     uint64     `json:"peak_rss_mib"`
	StolenCores         float64    `json:"stolen_cores"`
	TxnPerSecondPerCore float64    `json:"txn_per_s_per_core"` // Of the nodes and the generator.
}

// window holds the samples at the start and the end of a period.
type window struct {
	kernel  [2]kernelCounters
	metrics [2]nodeMetrics
}

func measureShape(ctx context.Context, o options) (result report, err error) {
	c := &cluster{options: o}
	if c.directory, err = os.MkdirTemp("", "primakv-shape"); err != nil {
		return result, err
	}
	defer os.RemoveAll(c.directory)
	defer c.stop()
	if err := c.start(ctx); err != nil {
		return result, err
	}
	idle, err := c.sampleWindow(ctx, time.Now().Add(idleDuration), idleDuration)
	if err != nil {
		return result, err
	}
	if o.residentKeyCount > 0 {
		loaded, err := c.runBench(ctx, []string{"load", "--keys", strconv.Itoa(o.residentKeyCount)}, func(string) {})
		if err = errors.Join(err, loaded.Err()); err != nil {
			return result, err
		}
		result.LoadKeysPerSecond = loaded.KeysPerSecond
	}
	result.Seed = rand.Uint64N(1 << 32)
	var busy window
	if result.Result, busy, err = c.runWorkload(ctx, result.Seed); err != nil {
		return result, err
	}
	if !o.printsSeries {
		result.Series = nil
	}
	result.computeCosts(idle, busy)
	return result, nil
}

func (c *cluster) runWorkload(ctx context.Context, seed uint64) (result bench.Result, busy window, err error) {
	group, ctx := errgroup.WithContext(ctx)
	hasStarted := false
	handleLine := func(line string) {
		var elapsedSeconds, rate int
		if _, err := fmt.Sscanf(line, "%d s %d txn/s", &elapsedSeconds, &rate); err != nil || hasStarted {
			return
		}
		hasStarted = true
		start, duration := time.Now().Add(c.warmup-time.Duration(elapsedSeconds)*time.Second+windowMargin), c.duration-2*windowMargin
		group.Go(func() (err error) {
			busy, err = c.sampleWindow(ctx, start, duration)
			return err
		})
		for index := 0; c.profileDirectory != "" && index < c.nodeCount; index++ {
			group.Go(func() error { return c.saveProfile(ctx, index, start, duration) })
		}
	}
	arguments := append([]string{
		"jobqueue", "--warmup", c.warmup.String(), "--duration", c.duration.String(),
		"--resident-keys", strconv.Itoa(c.residentKeyCount), "--seed", strconv.FormatUint(seed, 10),
		"--run-id", strconv.FormatUint(seed, 36), "--generator-count", strconv.Itoa(c.generatorCount),
	}, c.benchArguments...)
	results := make([]bench.Result, c.generatorCount)
	group.Go(func() (err error) {
		results[0], err = c.runBench(ctx, slices.Concat(arguments, []string{"--pid-file", c.getPIDFile()}), handleLine)
		return err
	})
	for index := 1; index < c.generatorCount; index++ {
		group.Go(func() (err error) {
			results[index], err = c.runBench(ctx, slices.Concat(arguments, []string{"--generator-index", strconv.Itoa(index)}), func(string) {})
			return err
		})
	}
	if err = group.Wait(); err == nil {
		result, err = bench.Merge(results)
	}
	return result.WithoutHistograms(), busy, err
}

// sampleWindow reads the kernel's counters between the two requests for metrics, whose cost they would include.
func (c *cluster) sampleWindow(ctx context.Context, start time.Time, duration time.Duration) (w window, _ error) {
	var errs [4]error
	sleepUntil(ctx, start)
	w.metrics[0], errs[0] = c.readMetrics(ctx)
	w.kernel[0], errs[1] = readKernelCounters(c.pids)
	sleepUntil(ctx, start.Add(duration))
	w.kernel[1], errs[2] = readKernelCounters(c.pids)
	w.metrics[1], errs[3] = c.readMetrics(ctx)
	return w, errors.Join(errs[:]...)
}

func (c *cluster) saveProfile(ctx context.Context, index int, start time.Time, duration time.Duration) error {
	sleepUntil(ctx, start)
	profile, err := c.getPage(ctx, index, fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", duration.Seconds()))
	if err = errors.Join(err, os.MkdirAll(c.profileDirectory, 0o755)); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(c.profileDirectory, fmt.Sprintf("node%d.pprof", index+1)), profile, 0o644)
}

func sleepUntil(ctx context.Context, wakeTime time.Time) {
	select {
	case <-time.After(time.Until(wakeTime)):
	case <-ctx.Done():
	}
}

func (r *report) computeCosts(idle, busy window) {
	idleSeconds := idle.kernel[1].sampledAt.Sub(idle.kernel[0].sampledAt).Seconds()
	r.IdleCores = divide(idle.kernel[1].cpuSeconds-idle.kernel[0].cpuSeconds, idleSeconds)
	r.IdleSegmentsPerSecond = divide(idle.kernel[1].segmentCount-idle.kernel[0].segmentCount, idleSeconds)

	start, end := busy.kernel[0], busy.kernel[1]
	seconds := end.sampledAt.Sub(start.sampledAt).Seconds()
	txnCount := r.TxnPerSecond * seconds
	r.SegmentsPerTxn = divide(end.segmentCount-start.segmentCount, txnCount)
	r.WakeupsPerTxn = divide(end.wakeupCount-start.wakeupCount, txnCount)
	r.ReadsAndWritesPerTxn = divide(end.readWriteCount-start.readWriteCount, txnCount)
	r.WrittenBytesPerTxn = divide(end.writtenBytes-start.writtenBytes, txnCount)
	r.StolenCores = divide(end.stolenSeconds-start.stolenSeconds, seconds)
	r.ConnectionCount, r.PeakResidentMiB = end.connectionCount, end.peakResidentBytes>>20

	first, last := busy.metrics[0], busy.metrics[1]
	txnCount = r.TxnPerSecond * last.sampledAt.Sub(first.sampledAt).Seconds()
	r.AllocationsPerTxn = divide(last.allocationCount-first.allocationCount, txnCount)
	r.AllocatedBytesPerTxn = divide(last.allocatedBytes-first.allocatedBytes, txnCount)
	r.CompactionDebtMiB = [2]float64{divide(first.compactionDebtBytes, 1<<20), divide(last.compactionDebtBytes, 1<<20)}
	r.NewTermCount = last.termSum - idle.metrics[1].termSum
	r.TxnPerSecondPerCore = divide(r.TxnPerSecond, r.ServerCores+r.ClientCores)
}

// divide returns the quotient to 2 decimal places, or 0 if divisor is 0.
func divide(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return math.Round(dividend/divisor*100) / 100
}
