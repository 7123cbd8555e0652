package mvcc

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

var queueStart, queueEnd = []byte("key/"), []byte("key0")

// consumeQueue appends count keys to the queue, then deletes all but the last without scanning. It
// returns the last timestamp.
func consumeQueue(store *Store, count int) (ts Timestamp) {
	for index := range count {
		ts += 2
		if store.Put(formatKey(index), nil, ts-1); index > 0 {
			store.Delete(formatKey(index-1), ts)
		}
		checkpointIfNeeded(store)
	}
	return ts
}

func TestScanSkipsDeletedEntries(t *testing.T) {
	const count = 20_000
	for _, limit := range []int64{256 << 10, ampleLimit} {
		for _, isReverse := range []bool{false, true} {
			t.Run(fmt.Sprintf("limit=%d/reverse=%t", limit, isReverse), func(t *testing.T) {
				store, space := openStore(limit)
				ts := consumeQueue(store, count)
				store = reopenStore(store)
				options := ScanOptions{Start: queueStart, End: queueEnd, TS: ts, Reverse: isReverse}
				expected := []pair{{key: string(formatKey(count - 1))}}

				pairs, pauseCount := scanPairs(store, options, math.MaxInt)
				require.Equal(t, expected, pairs)
				require.GreaterOrEqual(t, pauseCount, count/maxFillSkippedKeys)

				scanPairs(store, options, math.MaxInt)
				require.Zero(t, space.countReads(func() {
					traversal, visitCount := store.newTraversal(keyRange{queueStart, queueEnd}, ts), 0
					traversal.visitCached(func(*item) bool { visitCount++; return true })
					require.LessOrEqual(t, visitCount, 3)
					pairs, pauseCount = scanPairs(store, options, math.MaxInt)
				}))
				require.Equal(t, expected, pairs)
				require.Zero(t, pauseCount)

				options.TS = count
				pairs, _ = scanPairs(store, options, math.MaxInt)
				require.Equal(t, []pair{{key: string(formatKey(count/2 - 1))}}, pairs)

				store.Put(formatKey(7), nil, ts+1)
				key, _ := findChange(store, queueStart, queueEnd, ts)
				require.Equal(t, formatKey(7), key)
			})
		}
	}
}

func TestActiveQueueStaysCachedDuringEviction(t *testing.T) {
	store, space := openStore(256 << 10)
	coldValue := make([]byte, 200)
	var readCount int
	for index := range 20_000 {
		ts := Timestamp(3*index + 1)
		store.Put(fmt.Appendf(nil, "cold/%d", index), coldValue, ts)
		store.Put(formatKey(index), nil, ts)
		readCount += space.countReads(func() {
			pairs, _ := scanPairs(store, ScanOptions{Start: queueStart, End: queueEnd, TS: ts, SkipChanged: true}, 1)
			require.Equal(t, []pair{{key: string(formatKey(index))}}, pairs)
			store.Delete(formatKey(index), ts+1)
			pairs, _ = scanPairs(store, ScanOptions{Start: queueStart, End: queueEnd, TS: ts + 1}, 1)
			require.Empty(t, pairs)
		})
		checkpointIfNeeded(store)
	}
	require.Less(t, readCount, 10)
}

func TestWritesLearnThatARangeIsEmpty(t *testing.T) {
	const keyCount = 20_000
	store, space := openStore(ampleLimit)
	store.Put([]byte("cold"), nil, 1)
	store.SetSafePoint(1)
	store = reopenStore(store)
	for index := range keyCount {
		key, ts := formatKey(index*7919%keyCount), Timestamp(2*index+2)
		store.Put(key, nil, ts)
		store.Delete(key, ts+1)
	}
	store.SetSafePoint(2*keyCount + 1)
	readCount := space.countReads(func() { reopenStore(store) })
	require.Less(t, readCount+int(space.seekCount.Load()), keyCount/20)
}

func TestColdScanReadsItsExpectedCountAtOnce(t *testing.T) {
	const count = 200
	store, space := openStore(ampleLimit)
	for index := range 2 * count {
		store.Put(formatKey(index), nil, 1)
	}
	store.SetSafePoint(1)
	countScanReads := func(expectedCount int) int {
		store = reopenStore(store)
		options := ScanOptions{Start: queueStart, End: queueEnd, TS: 1, ExpectedCount: expectedCount}
		return space.countReads(func() { scanPairs(store, options, count) })
	}
	require.Less(t, countScanReads(count), countScanReads(0))
}

func TestLongScanBypassesTheCache(t *testing.T) {
	const count = 3 * maxFillKeys
	store, _ := openStore(ampleLimit)
	for index := range count {
		store.Put(formatKey(index), nil, 1)
	}
	store.SetSafePoint(1)
	store = reopenStore(store)
	store.Delete(formatKey(maxFillKeys), 2)
	itemCount := store.cache.getItemCount()
	for _, isReverse := range []bool{false, true} {
		pairs, _ := scanPairs(store, ScanOptions{TS: 2, Reverse: isReverse, ExpectedCount: minBulkKeys}, math.MaxInt)
		require.Len(t, pairs, count-1)
		require.Equal(t, itemCount, store.cache.getItemCount())
	}
}

func TestPreloadOfAReverseScanExaminesNoGapBelowItsRange(t *testing.T) {
	store, _ := openStoreWithStoredKeys(ampleLimit, 100)
	scanPairs(store, ScanOptions{Start: formatKey(10), TS: 1}, 100)
	reverse := store.newTraversal(keyRange{formatKey(90), formatKey(95)}, 1)
	reverse.step = backward
	require.Nil(t, reverse.planPreload().fill)
}
