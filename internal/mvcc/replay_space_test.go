package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/wire"
)

// The share of each store is below the size of a checkpoint that may start without room.
func TestManyStoresOnAFullDiskKeepTheirLogInMemory(t *testing.T) {
	const storeCount, valueCount, valueSize = 128, 50, 10 << 10
	memory, budget := engine.NewMemory(), NewBudget(1<<30)
	budget.GetDiskSpace = func() *wire.DiskSpace { return &wire.DiskSpace{FreeBytes: 4 << 20, ReserveBytes: 100 << 20} }
	stores := make([]*Store, storeCount)
	for index := range stores {
		stores[index], _ = Open(memory.Space(engine.SpaceID(index+1)), budget)
	}
	for index := range valueCount {
		for _, store := range stores {
			store.Put(formatKey(index), make([]byte, valueSize), 1)
			require.False(t, store.IsFull())
			require.False(t, store.NeedsCheckpoint() && store.CanCheckpoint())
		}
	}
}
