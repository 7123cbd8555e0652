package loadcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStatsShowWhichShardDelaysAndRefuses(t *testing.T) {
	const roundTrip = 3 * time.Millisecond
	m := newModel()
	first, second := m.newClient(roundTrip), m.newClient(roundTrip)
	var hotLoads []*modelLoad
	for _, c := range []*modelClient{first, second} {
		c.startLoad(modelLoad{rate: 0.1 * modelCapacity})
		hotLoads = append(hotLoads, c.startLoad(modelLoad{rate: modelCapacity, shard: separateShard}))
	}
	m.Advance(3 * modelTimeout)

	stats := second.controller.AddStats(first.controller.AddStats(nil))
	require.Len(t, stats, separateShard+1)
	hot, healthy := stats[separateShard], stats[1]
	require.EqualValues(t, sumCounts(hotLoads).refused, hot.RefusalCount)
	require.True(t, hot.IsShedding)
	require.Positive(t, hot.Waiters)
	require.Greater(t, hot.WaitTime/time.Duration(hot.WaitCount), 100*time.Millisecond)
	require.Greater(t, hot.RoundTrip, 10*roundTrip)
	require.InEpsilon(t, hot.Limit, hot.InFlight, 0.5)

	require.InEpsilon(t, roundTrip, healthy.RoundTrip, 0.5)
	require.Zero(t, healthy.RefusalCount)
	require.False(t, healthy.IsShedding)
}
