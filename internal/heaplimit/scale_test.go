package heaplimit

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBudgetsShrinkOnlyWhileTheLiveHeapIsNearTheLimit(t *testing.T) {
	const heapLimit, budgetLimit = 64 << 20, 1 << 20
	previousLimit := debug.SetMemoryLimit(heapLimit)
	defer debug.SetMemoryLimit(previousLimit)
	collectAndScale := func(collectionCount int) int64 {
		for range collectionCount {
			runtime.GC()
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
