package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/wire"
)

const storedValueCount, storedValueSize = 100, 64 << 10

// openStoreWithUncachedValues returns a store whose values are only in the engine, and a function that measures the engine.
func openStoreWithUncachedValues(disk *wire.DiskSpace) (*Store, func() int) {
	memory, budget := engine.NewMemory(), NewBudget(1<<30)
	budget.GetDiskSpace = func() *wire.DiskSpace { return disk }
	store, _ := Open(memory.Space(1), budget)
	for index := range storedValueCount {
		store.Put(formatKey(index), make([]byte, storedValueSize), 1)
	}
	store.SetSafePoint(1)
	runCheckpoint(store)
	store.Close()
	store, _ = Open(memory.Space(1), budget)
	return store, func() int { return int(memory.MeasureSpace(1)) }
}

func TestDeletionOnAFullDiskDoesNotCopyItsValue(t *testing.T) {
	store, _ := openStoreWithUncachedValues(&wire.DiskSpace{FreeBytes: 1 << 30, ReserveBytes: 2 << 30})
	for index := range storedValueCount {
		store.Delete(formatKey(index), 2)
	}
	runCheckpoint(store)
	copiedSize, undo := 0, store.space.NewIterator(makeKey(undoPrefix), makeKey(undoPrefix+1))
	defer undo.Close()
	for ok := undo.First(); ok; ok = undo.Next() {
		copiedSize += len(undo.Value())
	}
	require.Less(t, copiedSize, 2*storedValueSize)
	for index := range storedValueCount {
		require.Len(t, store.Get(formatKey(index), 1).Value, storedValueSize)
	}
}

func TestIdleStoreRemovesOverwrittenValues(t *testing.T) {
	store, measureEngine := openStoreWithUncachedValues(nil)
	for index := range storedValueCount {
		store.Put(formatKey(index), []byte("short"), 2)
	}
	runCheckpoint(store)
	require.Greater(t, measureEngine(), storedValueCount*storedValueSize)
	store.SetSafePoint(2)
	require.True(t, store.NeedsCheckpoint())
	runCheckpoint(store)
	require.Less(t, measureEngine(), storedValueSize)
	require.False(t, store.NeedsCheckpoint())
}
