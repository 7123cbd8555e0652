package mvcc

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOldScanOfLargeValuesReadsFewOthers(t *testing.T) {
	const keyCount, maxReadsPerVersion = 200, 8
	largeValue, smallValue := bytes.Repeat([]byte{1}, maxFillBytes/2), []byte{2}
	// Each case lists the values that follow the scan's timestamp. nil is a deletion.
	for name, laterValues := range map[string][][]byte{
		"deleted": {nil}, "overwritten twice": {smallValue, smallValue}, "overwritten and deleted": {largeValue, nil},
	} {
		for _, isReverse := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, reverse %t", name, isReverse), func(t *testing.T) {
				store, space := openStore(ampleLimit)
				for version, value := range append([][]byte{largeValue}, laterValues...) {
					for index := range keyCount {
						if value == nil {
							store.Delete(formatKey(index), Timestamp(version+1))
						} else {
							store.Put(formatKey(index), value, Timestamp(version+1))
						}
					}
				}
				store = reopenStore(store)
				var pairs []pair
				readCount := space.countReads(func() {
					pairs, _ = scanPairs(store, ScanOptions{TS: 1, ExpectedCount: maxFillKeys, Reverse: isReverse}, maxFillKeys)
				})
				require.Equal(t, keyCount, len(pairs))
				for _, found := range pairs {
					require.True(t, found.value == string(largeValue), "key %s", found.key)
				}
				require.LessOrEqual(t, readCount, maxReadsPerVersion*keyCount*len(laterValues))
			})
		}
	}
}

func TestOldScanOfLargeValuesWithSkipLinksReadsFewOthers(t *testing.T) {
	const keyCount, maxReadsPerKey = 200, 16
	largeValue := bytes.Repeat([]byte{1}, maxFillBytes/2)
	store, space := openStore(ampleLimit)
	for ts := Timestamp(1); ts <= 2; ts++ {
		for index := range keyCount {
			store.Put(formatKey(index), largeValue, ts)
		}
	}
	runCheckpoint(store)
	store.undo.evictStored(0)
	for index := range keyCount {
		store.Delete(formatKey(index), 3)
	}
	store = reopenStore(store)
	var pairs []pair
	readCount := space.countReads(func() { pairs, _ = scanPairs(store, ScanOptions{TS: 1, ExpectedCount: maxFillKeys}, maxFillKeys) })
	require.Equal(t, keyCount, len(pairs))
	require.LessOrEqual(t, readCount, maxReadsPerKey*keyCount)
}

func TestPreloadReleasesDroppedValues(t *testing.T) {
	const keyCount, valueSize = 100, maxFillBytes / 2
	store, _ := openStore(ampleLimit)
	keys := make([][]byte, keyCount)
	for index := range keys {
		keys[index] = formatKey(index)
		store.Put(keys[index], make([]byte, valueSize), 1)
		store.Delete(keys[index], 2)
	}
	preload := reopenStore(store).PlanPreload(keys, 1)
	preload.readAllParts(maxFillBytes)
	require.Contains(t, preload.rollbacksByKey, string(keys[0]))
	retainedSize, rollbacks := 0, preload.history.rollbacks
	for _, r := range rollbacks[:keyCount] { // The backing array keeps the dropped ones reachable.
		retainedSize += len(r.state.value)
	}
	require.LessOrEqual(t, retainedSize, maxFillBytes+valueSize)
}
