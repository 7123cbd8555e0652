package mvcc

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// openColdStore returns a store that has key in its engine only, with the value "old".
func openColdStore(key []byte) (*Store, *countingSpace) {
	store, space := openStore(64 << 10)
	store.Put(key, []byte("old"), 1)
	store.SetSafePoint(1)
	return reopenStore(store), space
}

func TestPreloadedKeysAreReadFromTheEngineOnce(t *testing.T) {
	key, absentKey := []byte("a"), []byte("b")
	store, space := openColdStore(key)
	require.Equal(t, 2, space.countReads(func() {
		preload := store.PlanPreload([][]byte{key, absentKey}, 1)
		preload.ReadEngine(1 << 20)
		preload.Use(func() {})
		require.Equal(t, "old", string(store.Get(key, 1).Value))
		require.False(t, store.Get(absentKey, 1).Found)
	}))
}

func TestPreloadDoesNotHideALaterWrite(t *testing.T) {
	for _, isEvicted := range []bool{false, true} {
		key := []byte("a")
		store, _ := openColdStore(key)
		preload := store.PlanPreload([][]byte{key}, 1)
		preload.ReadEngine(1 << 20)

		ts := Timestamp(2)
		store.Put(key, []byte("new"), ts)
		for isEvicted && store.cache.find(key) != nil {
			ts++
			store.Put(formatKey(int(ts)), nil, ts)
			store.SetSafePoint(ts)
			checkpointIfNeeded(store)
		}
		preload.Use(func() {})
		require.Equal(t, "new", string(store.Get(key, ts).Value), "isEvicted %t", isEvicted)
	}
}

func TestOldVersionsAreReadOnlyByPreloads(t *testing.T) {
	const keyCount, versionCount = 500, 40
	store, space := openStore(ampleLimit)
	keys := make([][]byte, keyCount)
	for ts := Timestamp(1); ts <= versionCount; ts++ {
		for index := range keys {
			keys[index] = formatKey(index)
			store.Put(keys[index], encodeCounter(int(ts)), ts)
		}
	}
	store = reopenStore(store)
	chunkCount := countKeys(space, undoPrefix)
	options, visitedCount := ScanOptions{TS: 1, ExpectedCount: 2 * keyCount}, 0
	scan := func() Pause {
		return store.Scan(options, func(_, value []byte) bool {
			visitedCount++
			return assert.Equal(t, encodeCounter(1), value)
		})
	}
	var scanPreload, getPreload *Preload
	require.Zero(t, space.countReads(func() { scanPreload, getPreload = scan().Preload, store.PlanPreload(keys, 1) }))
	for _, preload := range []*Preload{scanPreload, getPreload} {
		require.LessOrEqual(t, space.countReads(func() { preload.readAllParts(1 << 20) }), chunkCount+1)
	}
	require.Zero(t, space.countReads(func() {
		scanPreload.Use(func() { require.Zero(t, scan()) })
		getPreload.Use(func() {
			for _, key := range keys {
				require.Equal(t, encodeCounter(1), store.Get(key, 1).Value)
			}
		})
	}))
	require.Equal(t, keyCount, visitedCount)
}

func TestBulkScanReadsDeletedKeysFromTheEngineOnce(t *testing.T) {
	const keyCount, keptInterval = 3 * maxFillSkippedKeys, 100
	for _, isReverse := range []bool{false, true} {
		store, space := openStoreWithStoredKeys(4<<20, keyCount)
		for index := range keyCount {
			if index%keptInterval != 0 {
				store.Delete(formatKey(index), 2)
				checkpointIfNeeded(store)
			}
		}
		store = reopenStore(store)
		scan := func() {
			pairs, _ := scanPairs(store, ScanOptions{TS: 2, ExpectedCount: 1000, Reverse: isReverse}, 1000)
			require.Len(t, pairs, keyCount/keptInterval+1)
		}
		require.NotZero(t, space.countReads(scan))
		require.Zero(t, space.countReads(scan))
	}
}

func TestBulkScanPassesCachedTombstonesOnce(t *testing.T) {
	const keyCount = 4 * maxUnproductiveSteps
	store, _ := openColdStore([]byte("other")) // The gaps between the cached keys are unknown.
	store.budget.limit = ampleLimit
	for index := range keyCount {
		store.Delete(formatKey(index), 2)
	}
	options := ScanOptions{End: []byte("l"), TS: 2, ExpectedCount: 1000}
	scanPairs(store, options, 1000)
	_, pauseCount := scanPairs(store, options, 1000)
	require.LessOrEqual(t, pauseCount, 1) // A last window of a few keys may stay unknown.
}
