package mvcc

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/knownbug"
)

const (
	oldScanKeyCount  = 2 * maxFillKeys
	oldScanValueSize = maxFillBytes / 64
)

func makeOldScanValue(index int, ts Timestamp) []byte {
	return append(encodeCounter(index), bytes.Repeat([]byte{byte(ts)}, oldScanValueSize)...)
}

// openOverwrittenStore returns a store with an empty cache. Each key has a version at timestamp 1, and laterVersionCount
// later ones, which arrived in a random order of keys.
func openOverwrittenStore(laterVersionCount int) (*Store, *countingSpace) {
	store, space := openStore(16 << 10) // The checkpoint defers no item, so Open caches none.
	random := rand.New(rand.NewPCG(1, 1))
	for ts := Timestamp(1); ts <= Timestamp(1+laterVersionCount); ts++ {
		for _, index := range random.Perm(oldScanKeyCount) {
			store.Put(formatKey(index), makeOldScanValue(index, ts), ts)
		}
		store.SetSafePoint(1)
	}
	store = reopenStore(store)
	store.budget.limit = ampleLimit
	return store, space
}

// countOldScanReads checks a scan at timestamp 1, and returns its reads of the engine.
func countOldScanReads(t *testing.T, store *Store, space *countingSpace, options ScanOptions) int {
	var pairs []pair
	options.TS = 1
	readCount := space.countReads(func() { pairs, _ = scanPairs(store, options, oldScanKeyCount+1) })
	require.Equal(t, oldScanKeyCount, len(pairs))
	for index, found := range pairs {
		if options.Reverse {
			index = oldScanKeyCount - 1 - index
		}
		require.True(t, found == pair{string(formatKey(index)), string(makeOldScanValue(index, 1))}, "key %s", found.key)
	}
	return readCount
}

func TestOldScanRollsBackEachCachedKeyOnce(t *testing.T) {
	const laterVersionCount, cachedInterval = 3, 2
	for _, isReverse := range []bool{false, true} {
		store, space := openOverwrittenStore(laterVersionCount)
		for index := 0; index < oldScanKeyCount; index += cachedInterval {
			store.Get(formatKey(index), maxReadTS)
		}
		readCount := countOldScanReads(t, store, space, ScanOptions{ExpectedCount: maxFillKeys, Reverse: isReverse})
		require.LessOrEqual(t, readCount, oldScanKeyCount*laterVersionCount*11/10, "isReverse %t", isReverse)
	}
}

func TestMeasuredSizeOfAPreloadDoesNotGrowWithLaterVersions(t *testing.T) {
	measureFirstPreload := func(laterVersionCount int) int {
		store, _ := openOverwrittenStore(laterVersionCount)
		preload := store.Scan(ScanOptions{TS: 1, ExpectedCount: maxFillKeys}, func(_, _ []byte) bool { return true }).Preload
		preload.readAllParts(4 * maxFillBytes)
		_, size := preload.MeasureReads()
		return size
	}
	size := measureFirstPreload(2)
	require.Greater(t, size, measureFirstPreload(0))
	require.Equal(t, size, measureFirstPreload(8))
}

func TestReadsOfAnOldScanOfCachedKeysDoNotGrowWithLaterVersions(t *testing.T) {
	countReads := func(laterVersionCount int) int {
		store, space := openStore(ampleLimit)
		for ts := Timestamp(1); ts <= Timestamp(1+laterVersionCount); ts++ {
			for index := range oldScanKeyCount {
				store.Put(formatKey(index), makeOldScanValue(index, ts), ts)
			}
			store.SetSafePoint(1)
			runCheckpoint(store)
			store.undo.evictStored(0)
		}
		return countOldScanReads(t, store, space, ScanOptions{ExpectedCount: maxFillKeys})
	}
	require.LessOrEqual(t, countReads(8), countReads(2)*11/10)
}

func TestReadsOfAnOldScanDoNotGrowWithLaterVersions(t *testing.T) {
	countReads := func(laterVersionCount int) int {
		store, space := openOverwrittenStore(laterVersionCount)
		return countOldScanReads(t, store, space, ScanOptions{ExpectedCount: maxFillKeys})
	}
	var violation error
	if initialCount, laterCount := countReads(2), countReads(8); laterCount > 2*initialCount {
		violation = fmt.Errorf("the scan reads the engine %d times with 2 later versions per key, and %d times with 8", initialCount, laterCount)
	}
	knownbug.Expect(t, violation)
}
