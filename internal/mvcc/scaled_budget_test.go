package mvcc

import (
	"math"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/heaplimit"
)

func TestFullHeapDoesNotReduceTheSmallSharesOfManyStores(t *testing.T) {
	const limit = 32 << 20
	previousLimit := debug.SetMemoryLimit(1)
	t.Cleanup(func() {
		for debug.SetMemoryLimit(previousLimit); heaplimit.ScaleLimit(math.MaxInt32) < math.MaxInt32; {
			heaplimit.RecordCollection()
		}
	})
	debug.FreeOSMemory()
	heaplimit.RecordCollection()
	for storeCount, expected := range map[int64]int64{16: limit / 4, 1024: limit} {
		budget := NewBudget(limit)
		budget.storeCount.Store(storeCount)
		require.Equal(t, expected, budget.GetLimit(), "%d stores", storeCount)
	}
}
