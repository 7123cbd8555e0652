package mvcc

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// checkIndexes verifies that both indexes find every item, and that no skip hides one.
func checkIndexes(t require.TestingT, c *cache) {
	var previousKey []byte
	position, count := c.ordered.seekFloor(nil), 1
	for ; position.advance(forward); count++ {
		current := c.getItemAt(&position)
		key := current.key()
		if bytes.Compare(previousKey, key) >= 0 || c.find(key) != current || c.ordered.seek(key).path != position.path {
			require.Failf(t, "inconsistent indexes", "key %q after %q", key, previousKey)
		}
		emptySince := max(current.commitTS, position.getGapSince())
		if current.isLive {
			emptySince = never
		}
		for level, element := range position.path[:position.leafLevel+1] {
			if claimed := element.node.emptySince[element.index]; claimed < emptySince {
				require.Failf(t, "wrong emptySince", "key %q at level %d: %d, expected at least %d", key, level, claimed, emptySince)
			}
		}
		previousKey = key
	}
	require.Equal(t, c.getItemCount(), count)
}

func TestIndexesGrowAndShrink(t *testing.T) {
	const keyCount = 30_000
	random := rand.New(rand.NewPCG(1, 2))
	makeQueueKey := func(index int) []byte { return fmt.Appendf(nil, "{queue/%d}/%012d", index/500, index) }
	ascending := make([]int, keyCount)
	for index := range ascending {
		ascending[index] = index
	}
	c := newCache(maxBlockSize)
	for _, orders := range [][2][]int{{ascending, random.Perm(keyCount)}, {random.Perm(keyCount), ascending}} {
		for _, index := range orders[0] {
			position := c.ordered.seek(makeQueueKey(index))
			c.insert(&position, makeQueueKey(index), keyState{}, statusClean, false)
		}
		checkIndexes(t, c)
		require.Equal(t, 2, c.ordered.seek(nil).leafLevel)
		for removedCount, index := range orders[1] {
			require.True(t, c.remove(c.find(makeQueueKey(index)), false))
			require.Nil(t, c.find(makeQueueKey(index)))
			if removedCount%5000 == 0 {
				checkIndexes(t, c)
			}
		}
		checkIndexes(t, c)
		require.True(t, c.ordered.root.isLeaf())
	}
}
