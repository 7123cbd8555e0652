package mvcc

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
)

const ampleLimit = 1 << 30

func openStore(limit int64) (*Store, *countingSpace) {
	space := newCountingSpace()
	store, _ := Open(space, NewBudget(limit))
	return store, space
}

func TestOpenDistinguishesEmptyStateFromNone(t *testing.T) {
	space := newCountingSpace()
	store, state := Open(space, NewBudget(ampleLimit))
	require.Nil(t, state)
	write, _ := store.BeginCheckpoint(nil)
	batch := space.NewBatch()
	write(batch)
	batch.Commit()
	_, state = Open(space, NewBudget(ampleLimit))
	require.Equal(t, []byte{}, state)
}

func TestOpenRefusesUnknownFormat(t *testing.T) {
	space := newCountingSpace()
	batch := space.NewBatch()
	batch.Set(makeKey(manifestPrefix), []byte{splitFormatVersion + 1})
	batch.Commit()
	require.PanicsWithValue(t, "mvcc: the stored format version is 3, but this build reads only versions 1 and 2", func() {
		Open(space, NewBudget(ampleLimit))
	})
}

func TestLargestKeysAndValuesKeepTheirVersions(t *testing.T) {
	store, _ := openStore(1 << 20)
	key := bytes.Repeat([]byte{'k'}, keyspace.MaxKeySize)
	makeValue := func(ts Timestamp) []byte { return bytes.Repeat([]byte{byte(ts)}, keyspace.MaxValueSize) }
	for ts := Timestamp(1); ts <= 5; ts++ {
		store.Put(key, makeValue(ts), ts)
		checkpointIfNeeded(store)
	}
	store = reopenStore(store)
	for ts := Timestamp(1); ts <= 5; ts++ {
		require.True(t, bytes.Equal(makeValue(ts), store.Get(key, ts).Value), "timestamp %d", ts)
	}
}

func TestWritePathDoesNotReadEngine(t *testing.T) {
	store, space := openStore(ampleLimit)
	store.Put([]byte("cold"), []byte("old"), 10)
	store.PutOutcome(Outcome{StartTS: 9, IsPrimary: true})
	store.SetSafePoint(10)
	store = reopenStore(store)

	require.Zero(t, space.countReads(func() {
		_, found := store.GetOutcome(11)
		require.False(t, found)
		require.False(t, store.ChangedSince([]byte("cold"), 11))
		store.Put([]byte("cold"), []byte("new"), 12)
		store.PutOutcome(Outcome{StartTS: 11})
	}))
	require.Equal(t, Version{Value: []byte("old"), Found: true, Changed: true}, store.Get([]byte("cold"), 11))
}

func TestShortLivedKeysGetNoEngineKey(t *testing.T) {
	store, space := openStore(ampleLimit)
	for index := range 5000 {
		store.Put(formatKey(index), []byte("job"), 1)
	}
	runCheckpoint(store)
	for index := range 5000 {
		store.Delete(formatKey(index), 2)
	}
	runCheckpoint(store)
	require.Zero(t, countKeys(space, dataPrefix))

	for range 10 {
		store.SetSafePoint(2)
	}
	require.Equal(t, 1, store.cache.getItemCount())
	runCheckpoint(store)
	require.Equal(t, 1, countKeys(space, manifestPrefix))
	require.Zero(t, countKeys(space, dataPrefix)+countKeys(space, deferredPrefix)+countKeys(space, undoPrefix))
}

func TestExpiredDataLeavesEngine(t *testing.T) {
	store, space := openStore(16 << 10)
	ts := Timestamp(0)
	for round := range 3 {
		for index := range 1000 {
			if ts += 2; round < 2 {
				store.Put(formatKey(index), []byte("job"), ts)
			} else {
				store.Delete(formatKey(index), ts)
			}
			store.PutOutcome(Outcome{StartTS: ts, IsPrimary: index%2 == 0})
			store.PutOutcome(Outcome{StartTS: Timestamp(2*(3*index+round) + 1), IsPrimary: true}) // Mostly late.
			checkpointIfNeeded(store)
		}
	}
	store = reopenStore(store)
	require.Greater(t, countKeys(space, dataPrefix), 900)

	store.SetSafePoint(ts)
	store.DropOutcomes(math.MaxUint64, math.MaxUint64)
	runCheckpoint(store)
	for prefix := range byte(math.MaxUint8) {
		if prefix != manifestPrefix && prefix != manifestCopyPrefix {
			require.Zero(t, countKeys(space, prefix), "prefix %q", prefix)
		}
	}
}

func TestUsageStaysNearLimitWithPinnedSafePoint(t *testing.T) {
	const limit = 1 << 20
	budget := NewBudget(limit)
	var stores [4]*Store
	for index := range stores {
		stores[index], _ = Open(newCountingSpace(), budget)
	}
	value := make([]byte, 100)
	for index := range 60_000 {
		store, ts := stores[index%7%len(stores)], Timestamp(index+1)
		store.Put(formatKey(index%20_000), value, ts)
		store.PutOutcome(Outcome{StartTS: ts, IsPrimary: index%5 == 0})
		checkpointIfNeeded(store)
		require.Less(t, budget.Usage(), int64(limit*5/4))
	}
	for _, store := range stores {
		scanPairs(store, ScanOptions{TS: 10_000}, math.MaxInt)
		require.Less(t, budget.Usage(), int64(limit*2))
	}
}

// A small item's index entries are larger than the item.
func TestSmallItemsFillTheStoreNearItsLimit(t *testing.T) {
	const limit = 1 << 20
	store, _ := openStore(limit)
	for index := 0; !store.IsFull(); index++ {
		store.Put(formatKey(index), nil, Timestamp(index+1))
	}
	require.True(t, store.NeedsCheckpoint())
	require.InEpsilon(t, limit, store.budget.Usage(), 0.05)
}

func TestLargeValuesAreEvictedBeforeSegmentIDsRunOut(t *testing.T) {
	const keyCount, segmentLimit, keysPerCheckpoint = 2000, 256, 32
	store, _ := openStore(1 << 30)
	store.budget.segmentLimit = segmentLimit
	makeValue := func(index int) []byte { return fmt.Appendf(nil, "%0*d", maxBlockSize/3, index) }
	for index := range keyCount {
		store.Put(formatKey(index), makeValue(index), Timestamp(index+1))
		if index%keysPerCheckpoint == 0 {
			store.SetSafePoint(Timestamp(index + 1))
			runCheckpoint(store)
		}
	}
	for index := range keyCount {
		require.Equal(t, makeValue(index), store.Get(formatKey(index), keyCount).Value)
	}
	require.Less(t, len(store.cache.segments), 2*segmentLimit)
}

func TestOldSnapshotOfCounterReadsFewChunks(t *testing.T) {
	const addCount = 200_000
	store, space := openStore(2 << 20)
	key := []byte("counter")
	for index := range addCount {
		store.Add(key, 1, Timestamp(index^3+1)) // Reverses each group of four.
		checkpointIfNeeded(store)
	}
	store = reopenStore(store)
	require.Greater(t, countKeys(space, undoPrefix), 3000)
	for _, ts := range []int{1, 2, 777, addCount / 2, addCount - 1} {
		require.Less(t, space.countReads(func() {
			require.Equal(t, encodeCounter(ts), store.Get(key, Timestamp(ts)).Value)
		}), 100)
	}
	require.Equal(t, Version{Changed: true}, store.Get(key, 0))
}

func TestTombstonesOfStoredKeysLeaveCacheAfterCheckpoint(t *testing.T) {
	const keyCount = 2000
	store, space := openStore(ampleLimit)
	for index := range keyCount {
		store.Put(formatKey(index), nil, 1)
	}
	store.SetSafePoint(1)
	runCheckpoint(store)
	for index := range keyCount {
		store.Delete(formatKey(index), 2)
	}
	store.SetSafePoint(2)
	require.Equal(t, keyCount+1, store.cache.getItemCount())
	runCheckpoint(store)
	store.SetSafePoint(2)
	require.Zero(t, countKeys(space, dataPrefix))
	require.Equal(t, 1, store.cache.getItemCount())
}

func TestGarbageIsReclaimedBeforeValuesAreEvicted(t *testing.T) {
	const keyCount = 2000
	store, space := openStore(1 << 20)
	for index := range keyCount {
		store.Put(formatKey(index), make([]byte, 100), 1)
	}
	for index := 0; index < keyCount/2; index += 2 {
		store.Delete(formatKey(index), 2)
	}
	reclaimAll := func() {
		for range keyCount {
			store.SetSafePoint(2)
		}
	}
	reclaimAll()
	runCheckpoint(store)
	store.budget.limit = store.budget.Usage() * 9 / 10
	reclaimAll()
	require.LessOrEqual(t, store.budget.Usage(), store.budget.limit)
	require.Zero(t, space.countReads(func() { scanPairs(store, ScanOptions{TS: 2}, math.MaxInt) }))
}
