package mvcc

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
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
func openOverwrittenStore(laterVersionCount int, options ...func(*Store)) (*Store, *countingSpace) {
	store, space := openStore(16 << 10) // The checkpoint defers no item, so Open caches none.
	for _, option := range options {
		option(store)
	}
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
		store, space := openOverwrittenStore(laterVersionCount, (*Store).AllowStateParts)
		return countOldScanReads(t, store, space, ScanOptions{ExpectedCount: maxFillKeys})
	}
	require.LessOrEqual(t, countReads(8), 2*countReads(2))
}

func TestReadsOfAnOldScanOfEvictedKeysDoNotGrowWithLaterVersions(t *testing.T) {
	for name, isBlind := range map[string]func(ts Timestamp) bool{
		"blind writes":     func(Timestamp) bool { return true },
		"reads and writes": func(Timestamp) bool { return false },
		"both":             func(ts Timestamp) bool { return ts%2 == 0 },
	} {
		countReads := func(laterVersionCount int) int {
			store, space := openStore(16 << 10)
			random := rand.New(rand.NewPCG(1, 1))
			for ts := Timestamp(1); ts <= Timestamp(1+laterVersionCount); ts++ {
				store.AllowStateParts()
				for _, index := range random.Perm(oldScanKeyCount) {
					if !isBlind(ts) {
						store.Get(formatKey(index), maxReadTS)
					}
					store.Put(formatKey(index), makeOldScanValue(index, ts), ts)
				}
				store.SetSafePoint(1)
				store = reopenStore(store)
			}
			store.budget.limit = ampleLimit
			return countOldScanReads(t, store, space, ScanOptions{ExpectedCount: maxFillKeys})
		}
		require.LessOrEqual(t, countReads(8), countReads(2)*11/10, name)
	}
}

func TestDataKeysHaveNoChainStartBeforeVersion5(t *testing.T) {
	store, _ := openOverwrittenStore(2)
	record, _ := store.space.Get(appendDataKey(nil, formatKey(0)), nil)
	require.Equal(t, appendKeyState(nil, decodeKeyState(record)), record)
}
