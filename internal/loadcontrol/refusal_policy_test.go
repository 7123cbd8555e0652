package loadcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The backlog grows for three timeouts, and ends just below the longest wait.
func TestGrowingBacklogRefusesNothingWhileItFitsTheTimeout(t *testing.T) {
	m := newModel()
	loads, _ := m.startFleet(4, modelLoad{rate: 1.2 * modelCapacity, shard: separateShard})
	m.Advance(3 * modelTimeout)
	scaleRates(loads, 0.25)
	m.Advance(modelTimeout)
	require.Greater(t, sumCounts(loads).maxWait, modelTimeout/2)
	require.Zero(t, sumCounts(loads).refused)
}

func TestFullQueueRefusesOnlyItsExcessAtTheLowestPriority(t *testing.T) {
	m := newModel()
	c := m.newClient(3 * time.Millisecond)
	high := c.startLoad(modelLoad{rate: 0.75 * modelCapacity, shard: separateShard, priority: HighPriority})
	normal := c.startLoad(modelLoad{rate: 0.3 * modelCapacity, shard: separateShard})
	m.Advance(20 * modelTimeout)
	m.measureLoads(modelTimeout, high, normal)
	require.Zero(t, high.refused)
	require.InEpsilon(t, 0.05*modelCapacity*modelTimeout.Seconds(), normal.refused, 0.5)
}

// Without the prediction, the queue would hold the excess of several seconds.
func TestOverloadedShardHoldsAboutAsManyCallersAsItCanStartInTime(t *testing.T) {
	m := newModel()
	c := m.newClient(3 * time.Millisecond)
	c.startLoad(modelLoad{rate: 2 * modelCapacity, shard: separateShard})
	for range 100 {
		m.Advance(2 * modelTimeout / 100)
		waiterCount := c.controller.getShardQueue(separateShard).waiters.length
		require.Less(t, float64(waiterCount), 1.1*modelCapacity*(modelTimeout-sufficientRunTime).Seconds())
	}
}

func TestSheddingEndsWithItsOverload(t *testing.T) {
	m := newModel()
	loads, _ := m.startFleet(4, modelLoad{rate: 2 * modelCapacity, shard: separateShard})
	m.Advance(5 * modelTimeout)
	m.measureLoads(time.Second, loads...)
	require.Less(t, sumCounts(loads).maxWait, modelTimeout/8)
	scaleRates(loads, 0.25)
	m.Advance(2 * time.Second)

	m.measureLoads(0, loads...)
	scaleRates(loads, 4)
	m.Advance(time.Second)
	require.Positive(t, sumCounts(loads).waited)
	require.Zero(t, sumCounts(loads).refused, "a burst follows")
}
