package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLatencyBucketsIncludeTheirUpperBound(t *testing.T) {
	var histogram latencyHistogram
	require.Nil(t, histogram.encode())
	for _, latency := range []time.Duration{0, GetLatencyBound(0), GetLatencyBound(0) + 1, GetLatencyBound(3)} {
		histogram.record(latency)
	}
	require.Equal(t, []uint64{2, 1, 0, 1}, histogram.encode().Counts)
	require.EqualValues(t, 1000, histogram.encode().SumUs)
	histogram.record(time.Hour)
	require.EqualValues(t, 1, histogram.encode().Counts[LatencyBoundCount])
}
