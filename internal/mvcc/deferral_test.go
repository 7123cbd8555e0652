package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestValuesAreDeferredOnlyWhileTheyChange(t *testing.T) {
	const keyCount = 1000
	store, _ := openStore(1 << 20)
	var ts Timestamp
	// writeKeys returns the bytes that the following checkpoint defers.
	writeKeys := func(firstIndex int) int {
		for index := range keyCount {
			ts++
			store.Put(formatKey(firstIndex+index), make([]byte, 200), ts)
		}
		runCheckpoint(store)
		return store.cache.dirtyBytes
	}
	allowance := writeKeys(0)
	require.InEpsilon(t, store.budget.getShare()/4, allowance, 0.01)
	writeKeys(keyCount)
	for round := 2; round < 6; round++ {
		require.LessOrEqual(t, writeKeys(round*keyCount), allowance/deferralSampleDivisor, "new keys in round %d", round)
	}
	writeKeys(0)
	writeKeys(0)
	require.Equal(t, allowance, writeKeys(0), "the same keys again")
}

// The index entries of small items exceed the items, and count toward the memory that needs a checkpoint.
func TestDeferredItemsAloneNeedNoCheckpoint(t *testing.T) {
	const limit = 1 << 20
	for _, valueSize := range []int{0, 8, 50, 200} {
		store, _ := openStore(limit)
		store.budget.usage.Add(limit) // Other stores keep the budget exceeded.
		for index := 0; store.cache.dirtyBytes < limit/4; index++ {
			store.Put(formatKey(index), make([]byte, valueSize), Timestamp(index+1))
		}
		runCheckpoint(store)
		require.Positive(t, store.cache.dirtyBytes, "valueSize %d", valueSize)
		require.False(t, store.NeedsCheckpoint(), "valueSize %d", valueSize)
	}
}
