package mvcc

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
)

// The cache keeps the bounds of a scan as items, so a later scan may pause at the successor of a bound.
func TestScanOfLongestKeysIsCompleteAfterScansWithLongerBounds(t *testing.T) {
	const keyCount = 200
	formatLongestKey := func(index int) []byte { return append(bytes.Repeat([]byte{'k'}, keyspace.MaxKeySize-1), byte(index)) }
	random := rand.New(rand.NewPCG(1, 0))
	for _, limit := range []int64{256 << 10, ampleLimit} {
		store, _ := openStore(limit)
		var stored []pair
		for index := range keyCount {
			store.Put(formatLongestKey(index), nil, 1)
			stored = append(stored, pair{key: string(formatLongestKey(index))})
		}
		for range 20 {
			store = reopenStore(store)
			for range 10 {
				first := random.IntN(keyCount)
				last := first + random.IntN(keyCount-first)
				options := ScanOptions{
					Start: append(formatLongestKey(first), byte(random.IntN(2))), End: append(formatLongestKey(last), 1),
					TS: 1, Reverse: random.IntN(2) == 0, ExpectedCount: random.IntN(2) * minBulkKeys,
				}
				pairs, _ := scanPairs(store, options, math.MaxInt)
				if options.Reverse {
					slices.Reverse(pairs)
				}
				require.True(t, slices.Equal(stored[first+1:last+1], pairs), "first=%d last=%d reverse=%t", first, last, options.Reverse)
			}
		}
	}
}
