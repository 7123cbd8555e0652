package bench

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
)

// Merge combines the results of all generators of one run. Server cores add up, so each server
// process belongs in the PID file of one generator only.
func Merge(results []Result) (Result, error) {
	if err := checkMergeable(results); err != nil {
		return Result{}, err
	}
	first := results[0]
	merged := Result{
		Version: resultVersion, Workload: first.Workload, RunID: first.RunID, GeneratorCount: first.GeneratorCount,
		StartUnix: first.StartUnix, Mix: map[string]int64{},
	}
	latencies := newLatencyHistograms()
	for _, result := range results {
		merged.Generators = append(merged.Generators, result.Generators...)
		merged.StartUnix = min(merged.StartUnix, result.StartUnix)
		merged.DurationSeconds = max(merged.DurationSeconds, result.DurationSeconds)
		merged.Acknowledged += result.Acknowledged
		merged.Attempts += result.Attempts
		merged.KeysWritten += result.KeysWritten
		merged.JobsPerSecond += result.JobsPerSecond
		merged.Failed += result.Failed
		merged.Failures, merged.Reruns = SumFailures(merged.Failures, result.Failures), addCounts(merged.Reruns, result.Reruns)
		merged.ClientCores += result.ClientCores
		merged.ServerCores += result.ServerCores
		for name, count := range result.Mix {
			merged.Mix[name] += count
		}
		// Every generator reports the locks and violations of the whole run.
		merged.LocksLeft = max(merged.LocksLeft, result.LocksLeft)
		merged.addViolations(result.ViolationDetails...)
		if err := errors.Join(
			mergeEncodedHistogram(latencies.busiestTenant, result.Histograms.BusiestTenant),
			mergeEncodedHistogram(latencies.otherTenants, result.Histograms.OtherTenants)); err != nil {
			return Result{}, err
		}
	}
	slices.Sort(merged.Generators)
	merged.summarize(latencies)
	var err error
	merged.Series, err = mergeSeries(results)
	return merged, err
}

func checkMergeable(results []Result) error {
	if len(results) == 0 {
		return errors.New("no results to merge")
	}
	first := results[0]
	var generators []int
	for _, result := range results {
		switch {
		case result.Version != resultVersion:
			return fmt.Errorf("result has version %d, expected %d", result.Version, resultVersion)
		case result.Histograms == nil:
			return errors.New("result has no histograms, expected a file written by --output")
		case result.Workload != first.Workload || result.RunID != first.RunID:
			return fmt.Errorf("results are of different runs: %s %q and %s %q", first.Workload, first.RunID, result.Workload, result.RunID)
		}
		generators = append(generators, result.Generators...)
	}
	slices.Sort(generators)
	if len(generators) != first.GeneratorCount || len(slices.Compact(slices.Clone(generators))) != len(generators) {
		return fmt.Errorf("results are of generators %v, expected each of %d once", generators, first.GeneratorCount)
	}
	return nil
}

func mergeSeries(results []Result) ([]Interval, error) {
	intervalsByStart := map[float64][]Interval{}
	for _, result := range results {
		for _, interval := range result.Series {
			intervalsByStart[interval.StartUnix] = append(intervalsByStart[interval.StartUnix], interval)
		}
	}
	var series []Interval
	for _, startUnix := range slices.Sorted(maps.Keys(intervalsByStart)) {
		merged, err := mergeIntervals(intervalsByStart[startUnix])
		if err != nil {
			return nil, err
		}
		series = append(series, merged)
	}
	return series, nil
}

// mergeIntervals requires intervals with one start.
func mergeIntervals(intervals []Interval) (Interval, error) {
	counts := newIntervalCounts()
	for _, interval := range intervals {
		counts.acknowledged += int64(math.Round(interval.TxnPerSecond * intervalDuration.Seconds()))
		if err := mergeEncodedHistogram(counts.latencies, interval.Histogram); err != nil {
			return Interval{}, err
		}
	}
	merged := counts.summarize(intervals[0].StartUnix)
	for _, interval := range intervals {
		merged.Failed += interval.Failed // The results of earlier releases have no Failures.
		merged.Failures = append(merged.Failures, interval.Failures...)
		merged.Reruns = addCounts(merged.Reruns, interval.Reruns)
		merged.BusyWorkers += interval.BusyWorkers
		merged.Shards = append(merged.Shards, interval.Shards...)
	}
	merged.Failures, merged.Shards = SumFailures(merged.Failures), sumShardStates(merged.Shards)
	return merged, nil
}
