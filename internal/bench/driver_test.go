package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/jobqueue"
)

// measureSimulated measures step on a simulated clock.
func measureSimulated(t *testing.T, options Options, step stepFunc) (result Result) {
	require.NoError(t, options.normalize())
	synctest.Test(t, func(t *testing.T) {
		var err error
		result, err = measure(t.Context(), nil, &options, "test", time.Now(), step, func(Interval) {})
		require.NoError(t, err)
	})
	return result
}

func newSleepingStep(latency time.Duration) stepFunc {
	return func(*worker, time.Time) (sample, error) {
		time.Sleep(latency)
		return sample{operation: operationClaim, attemptCount: 2}, nil
	}
}

func TestClosedLoopLeavesOutWarmup(t *testing.T) {
	result := measureSimulated(t, Options{Workers: 5, Warmup: time.Second, Duration: 2 * time.Second}, newSleepingStep(10*time.Millisecond))
	require.Equal(t, map[string]int64{"claim": 1000}, result.Mix)
	require.InDelta(t, 500, result.TxnPerSecond, 0)
	require.InDelta(t, 2, result.AttemptsPerTxn, 0)
	require.InEpsilon(t, 10, result.P99Milliseconds, 0.01)
	require.InDelta(t, result.StartUnix-1, result.Series[0].StartUnix, 0)
	require.InDelta(t, 500, result.Series[1].TxnPerSecond, 10)
}

func TestOpenLoopCountsOnlyAcknowledgedWrites(t *testing.T) {
	result := measureSimulated(t, Options{Rate: 1000, Warmup: time.Second, Duration: 4 * time.Second}, func(w *worker, _ time.Time) (sample, error) {
		time.Sleep(3 * time.Millisecond)
		return sample{operation: []operation{operationClaim, operationEmptyPoll, operationAbandoned}[w.random.IntN(3)]}, nil
	})
	require.InEpsilon(t, 1000, result.TxnPerSecond, 0.01)
	require.InEpsilon(t, 4000, result.Mix["empty_poll"], 0.2)
	require.InEpsilon(t, 3, result.MaxMilliseconds, 0.01)
}

func TestOpenLoopLatencyStartsAtScheduledTime(t *testing.T) {
	var inFlight, maxInFlight atomic.Int32
	// Two workers serve 200 of the 400 transactions per second, so transaction n waits n/400 s.
	result := measureSimulated(t, Options{Rate: 400, Workers: 2, Duration: 2 * time.Second}, func(w *worker, now time.Time) (sample, error) {
		maxInFlight.Store(max(maxInFlight.Load(), inFlight.Add(1)))
		defer inFlight.Add(-1)
		return newSleepingStep(10*time.Millisecond)(w, now)
	})
	require.EqualValues(t, 2, maxInFlight.Load())
	require.InEpsilon(t, 200, result.TxnPerSecond, 0.02)
	require.InEpsilon(t, 1000, result.P50Milliseconds, 0.03)
	require.InEpsilon(t, 2000, result.MaxMilliseconds, 0.03)
}

func TestOpenLoopWorkersExitAfterAnOutage(t *testing.T) {
	var mutex sync.Mutex
	var outageEnd time.Time
	workersBySecond := map[time.Duration]map[*worker]bool{}
	measureSimulated(t, Options{Rate: 1000, Workers: 5000, Duration: 6 * time.Second}, func(w *worker, now time.Time) (sample, error) {
		mutex.Lock()
		outageEnd = cmp.Or(outageEnd, now.Add(time.Second))
		second := (now.Sub(outageEnd) + time.Second) / time.Second
		if workersBySecond[second] == nil {
			workersBySecond[second] = map[*worker]bool{}
		}
		workersBySecond[second][w] = true
		delay := max(outageEnd.Sub(now), time.Millisecond)
		mutex.Unlock()
		return newSleepingStep(delay)(w, now)
	})
	require.Len(t, workersBySecond[0], 1000)
	require.NotEmpty(t, workersBySecond[4])
	require.Less(t, len(workersBySecond[4]), 30)
}

func TestTimeoutIsFailureAndLatencySample(t *testing.T) {
	result := measureSimulated(t, Options{Rate: 100, Workers: 10, Duration: 3 * time.Second, Timeout: time.Second}, func(w *worker, _ time.Time) (sample, error) {
		<-w.ctx.Done()
		return w.newSample(operationClaim, busiestTenant, txnResult{err: w.ctx.Err()}), nil
	})
	require.EqualValues(t, 300, result.Failed)
	require.Zero(t, result.Acknowledged)
	require.GreaterOrEqual(t, result.P50Milliseconds, 1000.0)
}

func TestStepErrorAndCancellationEndRun(t *testing.T) {
	errFatal := errors.New("fatal")
	for _, rate := range []float64{0, 100} {
		synctest.Test(t, func(t *testing.T) {
			options := Options{Rate: rate, Workers: 2, Duration: time.Hour}
			require.NoError(t, options.normalize())
			_, err := measure(t.Context(), nil, &options, "test", time.Now(), func(*worker, time.Time) (sample, error) { return sample{}, errFatal }, func(Interval) {})
			require.ErrorIs(t, err, errFatal)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			result, err := measure(ctx, nil, &options, "test", time.Now(), newSleepingStep(time.Millisecond), func(Interval) {})
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.Less(t, result.DurationSeconds, 2.0)
		})
	}
}

func TestMergeCombinesSavedResults(t *testing.T) {
	results := make([]Result, 2)
	for index, latency := range []time.Duration{time.Millisecond, 20 * time.Millisecond} {
		options := Options{Rate: 1000, Warmup: time.Second, Duration: 2 * time.Second, RunID: "a", GeneratorIndex: index, GeneratorCount: 2}
		result := measureSimulated(t, options, newSleepingStep(latency))
		result.addViolations("seen by all", "seen by "+strconv.Itoa(index))
		saved, err := json.Marshal(result)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(saved, &results[index]))
	}
	merged, err := Merge(results)
	require.NoError(t, err)
	require.InDelta(t, 1000, merged.TxnPerSecond, 0)
	require.InEpsilon(t, 20, merged.P99Milliseconds, 0.01)
	require.InEpsilon(t, 1000, merged.Series[2].TxnPerSecond, 0.01)
	require.InEpsilon(t, 20, merged.Series[2].P99Milliseconds, 0.01)
	require.Equal(t, 3, merged.Violations)
	require.Error(t, merged.Err())

	otherRun := results[1]
	otherRun.RunID = "b"
	for message, invalid := range map[string][]Result{
		"generators [0],":  results[:1],
		"generators [0 0]": {results[0], results[0]},
		"different runs":   {results[0], otherRun},
		"no histograms":    {results[0], results[1].WithoutHistograms()},
		"version 0":        {{}},
	} {
		_, err := Merge(invalid)
		require.ErrorContains(t, err, message)
	}
}

func TestValidateNamesInvalidFlag(t *testing.T) {
	for flag, options := range map[string]Options{
		"--rate": {Rate: -1}, "--abandon": {Abandon: 1}, "--distribution": {Distribution: "normal"},
		"--generator-index": {GeneratorIndex: 1}, "--start-at": {GeneratorCount: 2}, "--run-id": {RunID: "{a}"},
	} {
		require.ErrorContains(t, options.Validate(), flag)
	}
}

func TestReadCPUUsageFindsListedProcess(t *testing.T) {
	if _, err := os.Stat("/proc/self/stat"); err != nil {
		t.Skip("no /proc file system")
	}
	pidFile, pid := filepath.Join(t.TempDir(), "pids"), strconv.Itoa(os.Getpid())
	require.NoError(t, os.WriteFile(pidFile, []byte("0\n"), 0o644))
	_, err := ReadCPUUsage(pidFile)
	require.ErrorContains(t, err, "no process")
	require.NoError(t, os.WriteFile(pidFile, []byte("0\n"+pid+"\n"), 0o644))
	usage, err := ReadCPUUsage(pidFile)
	require.NoError(t, err)
	require.Contains(t, usage.servers, pid)
}

func TestDistributionsMatchWorkloadDefinition(t *testing.T) {
	const sampleCount = 50_000
	random, tenants := rand.New(rand.NewPCG(1, 2)), NewTenantSampler(Zipf, DefaultTenants)
	busiestCount, residentSize := 0, 0
	var payloadSizes []int
	for index := range int64(sampleCount) {
		if tenants.DrawTenant(random) == busiestTenant {
			busiestCount++
		}
		residentSize += len(appendResidentValue(appendResidentKey(nil, index), index, 0))
		payloadSizes = append(payloadSizes, len(getPayload(jobqueue.NewID())))
	}
	slices.Sort(payloadSizes)
	require.InDelta(t, 0.0875, float64(busiestCount)/sampleCount, 0.005)
	require.InDelta(t, 100, float64(residentSize)/sampleCount, 1)
	require.InDelta(t, 205, payloadSizes[sampleCount/2], 10)
	require.Equal(t, map[string]int{"0": 4, "1": 3, "2": 2, "3": 2}, computePartitions(&Options{Distribution: Zipf, Tenants: 100, Partitions: 4}))
	require.Empty(t, computePartitions(&Options{Distribution: Zipf, Tenants: 1, Partitions: 4}))
}

func TestResidentKeysAscendAndSpreadOverShards(t *testing.T) {
	const shardCount, blockCount = 128, 2_000_000_000 / residentBlockSize
	blocksByShard := map[keyspace.GroupID]int{}
	previous := ""
	for block := int64(0); block < blockCount; block += 5 {
		first, last := appendResidentKey(nil, block*residentBlockSize), appendResidentKey(nil, (block+1)*residentBlockSize-1)
		shard := keyspace.LocateKey(first, shardCount)
		if previous >= string(first) || string(first) >= string(last) || shard != keyspace.LocateKey(last, shardCount) {
			t.Fatalf("block %d has keys %s to %s after %s", block, first, last, previous)
		}
		previous = string(last)
		blocksByShard[shard]++
	}
	for _, count := range blocksByShard {
		require.InEpsilon(t, blockCount/5/shardCount, count, 0.1)
	}
}

// BenchmarkGenerator measures the cost of the driver and of the job queue's bookkeeping, with no store.
func BenchmarkGenerator(b *testing.B) {
	run, err := newJobQueueRun(nil, Options{Workers: 256, Duration: time.Hour})
	require.NoError(b, err)
	var stepCount atomic.Int64
	b.ResetTimer()
	_, err = measure(b.Context(), nil, run.options, "test", time.Now(), func(w *worker, now time.Time) (sample, error) {
		if stepCount.Add(1) > int64(b.N) {
			return sample{}, errExhausted
		}
		stripe := &run.stripes[w.random.IntN(stripeCount)]
		stripe.takeTask(now)
		job := generateJob(w.random, run.tenantNames[run.tenants.DrawTenant(w.random)], now)
		job.State = jobqueue.Ready
		change := transition{from: job.Entry(), to: job.Entry()}
		stripe.mutex.Lock()
		defer stripe.mutex.Unlock()
		stripe.recordTransition(change)
		run.scheduleSuccessors(w, stripe, task{kind: taskEnqueue}, change, 0, true, now)
		return sample{}, nil
	}, func(Interval) {})
	require.NoError(b, err)
}
