package bench

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
)

func TestEachFailureHasACauseInMergedResults(t *testing.T) {
	const workerCount = 10
	results := make([]Result, 2)
	for index := range results {
		options := Options{
			Rate: 200, Workers: workerCount, Duration: 3 * time.Second, Timeout: time.Second,
			RunID: "a", GeneratorIndex: index, GeneratorCount: len(results),
		}
		saved, err := json.Marshal(measureSimulated(t, options, func(w *worker, _ time.Time) (sample, error) {
			<-w.ctx.Done()
			return w.newSample(operationClaim, busiestTenant, txnResult{err: w.ctx.Err()}), nil
		}))
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(saved, &results[index]))
	}
	merged, err := Merge(results)
	require.NoError(t, err)
	require.Len(t, merged.Failures, 2)
	require.Equal(t, causeNoWorker, merged.Failures[0].Cause)
	require.Equal(t, "timeout", merged.Failures[1].Cause)
	require.EqualValues(t, 600, merged.Failures[0].Count+merged.Failures[1].Count)
	for _, interval := range merged.Series {
		var count int64
		for _, failure := range interval.Failures {
			count += failure.Count
		}
		require.Equal(t, interval.Failed, count)
	}
	require.EqualValues(t, len(results)*workerCount, merged.Series[0].BusyWorkers)
	require.Zero(t, merged.Series[len(merged.Series)-1].BusyWorkers)
}

func TestIntervalKeepsTheStatesOfCongestedShardsAndOfTheSlowest(t *testing.T) {
	selected := selectShardStates([]ShardState{
		{Shard: 0}, {Shard: 1}, {Shard: 2, Waiters: 3, RoundTripMilliseconds: 1}, {Shard: 3, RoundTripMilliseconds: 9}, {Shard: 4, IsSuspended: true},
	})
	var shards []keyspace.GroupID
	for _, state := range selected {
		shards = append(shards, state.Shard)
	}
	require.Equal(t, []keyspace.GroupID{0, 2, 3, 4}, shards)

	sums := sumShardStates(append(selected, ShardState{Shard: 2, Waiters: 4, RoundTripMilliseconds: 5, IsShedding: true}))
	require.Equal(t, ShardState{Shard: 2, Waiters: 7, RoundTripMilliseconds: 5, IsShedding: true}, sums[1])
}
