package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type recordedWorkers struct {
	prepared   []uint32
	isYielding bool
}

func (r *recordedWorkers) prepareWorker(index uint32)  { r.prepared = append(r.prepared, index) }
func (r *recordedWorkers) setYielding(isYielding bool) { r.isYielding = isYielding }

func TestBalancerFollowsUtilization(t *testing.T) {
	var recorded recordedWorkers
	b := newBalancer(3, &recorded)
	// runInterval returns the number of workers that its transactions used.
	runInterval := func(utilization float64) int {
		workers := map[uint32]bool{}
		for range 1000 {
			workers[b.chooseWorker()] = true
		}
		end := b.intervalStart.Add(balancingInterval)
		b.recordBatch(end.Add(-time.Duration(utilization*float64(balancingInterval))), end)
		return len(workers)
	}

	require.Equal(t, 1, runInterval(0.5))
	for _, expected := range []int{1, 2, 3, 3} {
		require.Equal(t, expected, runInterval(0.9))
		require.True(t, recorded.isYielding)
	}
	require.Equal(t, 3, runInterval(0.5))
	for _, expected := range []int{3, 2, 1, 1} {
		require.Equal(t, expected, runInterval(0.1))
		require.False(t, recorded.isYielding)
	}
	require.Equal(t, []uint32{1, 2}, recorded.prepared)
}
