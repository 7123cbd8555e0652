package heaplimit

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBudgetsShrinkOnlyWhileTheLiveHeapIsNearTheLimit(t *testing.T) {
	const heapLimit, budgetLimit = 64 << 20, 1 << 20
	previousLimit := debug.SetMemoryLimit(heapLimit)
	defer debug.SetMemoryLimit(previousLimit)
	collectAndScale := func(collectionCount int) int64 {
		for range collectionCount {
			runtime.GC()
			recordedAt = time.Now().Add(-doublingTime)
			RecordCollection()
		}
		return ScaleLimit(budgetLimit)
	}
	require.EqualValues(t, budgetLimit, collectAndScale(1))
	buffer := make([]byte, heapLimit)
	require.Less(t, collectAndScale(1), int64(budgetLimit))
	require.EqualValues(t, budgetLimit/4, collectAndScale(10))
	runtime.KeepAlive(buffer)
	require.EqualValues(t, budgetLimit, collectAndScale(2))
}

func TestBudgetsStayReducedBetweenPeaks(t *testing.T) {
	scale := int64(minScale)
	for range 10 {
		scale = computeScale(scale, 100, 10, doublingTime/100)
	}
	require.InEpsilon(t, 1.1*minScale, scale, 0.05)
}
