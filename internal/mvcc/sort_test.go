package mvcc

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSortItemsOrdersPrefixesAndTrailingZeros(t *testing.T) {
	random, allocator := rand.New(rand.NewPCG(1, 2)), newArena(maxBlockSize)
	var items []*item
	for range 5000 {
		key := make([]byte, 1+random.IntN(2*maxPrefixLength))
		key[random.IntN(len(key))] = byte(random.IntN(3))
		items = append(items, allocator.allocate(&allocator.values, allocator.allocateSlot(), key, keyState{}))
	}
	unsorted := slices.Clone(items)
	sortItems(items)
	require.True(t, slices.IsSortedFunc(items, func(a, b *item) int { return bytes.Compare(a.key(), b.key()) }))
	slices.SortFunc(items, func(a, b *item) int { return int(a.slot) - int(b.slot) })
	require.True(t, slices.Equal(unsorted, items))
}
