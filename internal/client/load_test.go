package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type recordedLanes struct {
	prepared   []uint32
	isBatching bool
}

func (r *recordedLanes) prepareLane(index uint32)    { r.prepared = append(r.prepared, index) }
func (r *recordedLanes) setBatching(isBatching bool) { r.isBatching = isBatching }

func TestLoadControllerFollowsLoad(t *testing.T) {
	var recorded recordedLanes
	controller := newLoadController(3, &recorded)
	// runWindow returns the number of lanes that its transactions used.
	runWindow := func(txnCount int, utilization float64) int {
		lanes := map[uint32]bool{}
		for range txnCount {
			lanes[controller.chooseLane()] = true
		}
		end := controller.windowStart.Add(loadWindow)
		controller.recordBatch(end.Add(-time.Duration(utilization*float64(loadWindow))), end)
		return len(lanes)
	}

	require.Equal(t, 1, runWindow(100, 0.5))
	require.False(t, recorded.isBatching)
	for _, expected := range []int{1, 2, 3, 3} {
		require.Equal(t, expected, runWindow(1000, 0.9))
		require.True(t, recorded.isBatching)
	}
	require.Equal(t, 3, runWindow(1000, 0.5))
	for _, expected := range []int{3, 2, 1, 1} {
		require.Equal(t, expected, runWindow(100, 0.1))
		require.False(t, recorded.isBatching)
	}
	require.Equal(t, []uint32{1, 2}, recorded.prepared)
}
