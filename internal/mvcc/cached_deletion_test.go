package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestDeletionOnAFullDiskAddsNoCachedValueToTheNextCheckpoint(t *testing.T) {
	for name, cacheValue := range map[string]func(*Store, []byte){
		"stored":   func(store *Store, key []byte) { store.Get(key, 2) },
		"unstored": func(store *Store, key []byte) { store.Put(key, make([]byte, storedValueSize), 2) },
	} {
		t.Run(name, func(t *testing.T) {
			store, _ := openStoreWithUncachedValues(&wire.DiskSpace{FreeBytes: 1 << 30, ReserveBytes: 2 << 30})
			for index := range storedValueCount {
				cacheValue(store, formatKey(index))
				require.Equal(t, storedValueSize, store.MeasureCachedValue(formatKey(index)))
			}
			sizeBefore := store.estimateNewBytes()
			for index := range storedValueCount {
				store.Delete(formatKey(index), 3)
			}
			require.Less(t, store.estimateNewBytes()-sizeBefore, int64(storedValueSize))
			runCheckpoint(store)
			for index := range storedValueCount {
				require.Len(t, store.Get(formatKey(index), 2).Value, storedValueSize)
				require.False(t, store.Get(formatKey(index), 3).Found)
			}
		})
	}
}
