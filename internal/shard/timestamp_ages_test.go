package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimestampHistoryEstimatesAgesWithinItsMemory(t *testing.T) {
	const interval, timestampCount = 300 * time.Microsecond, 1_000_000
	var history timestampHistory
	for ts := uint64(1); ts <= timestampCount; ts++ {
		history.recordTimestamp(ts, time.Duration(ts)*interval)
	}
	require.LessOrEqual(t, len(history.samples), maxSampleCount)
	for age := interval; age <= maxInferredDuration; age = age * 9 / 8 {
		lower, upper := history.estimateAge(timestampCount-uint64(age/interval), timestampCount*interval)
		require.InDelta(t, age, lower, float64(2*minSampleInterval+2*age/ageResolution))
		require.GreaterOrEqual(t, upper, age)
	}
}
