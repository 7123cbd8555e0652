package mvcc

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlotsOfEvictedKeysAreReleased(t *testing.T) {
	const smallKeyCount, largeKeyCount, limit = 20_000, 1000, 4 << 20
	store, _ := openStore(limit)
	for index := range smallKeyCount + largeKeyCount {
		var value []byte
		if index >= smallKeyCount {
			value = make([]byte, 16<<10)
		}
		store.Put(formatKey(index), value, Timestamp(index+1))
		checkpointIfNeeded(store)
	}
	require.Less(t, store.cache.getItemCount(), smallKeyCount/10)
	require.Less(t, cap(store.cache.addresses)+cap(store.cache.freeSlots), smallKeyCount/2)
	pairs, _ := scanPairs(store, ScanOptions{TS: smallKeyCount + largeKeyCount}, math.MaxInt)
	require.Len(t, pairs, smallKeyCount+largeKeyCount)
}
