package mvcc

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIndexesGrowAndShrink(t *testing.T) {
	const keyCount = 30_000
	random := rand.New(rand.NewPCG(1, 2))
	makeQueueKey := func(index int) []byte { return fmt.Appendf(nil, "{queue/%d}/%012d", index/500, index) }
	ascending := make([]int, keyCount)
	for index := range ascending {
		ascending[index] = index
	}
	c := newCache(maxBlockSize, maxHashPartitionCount)
	for _, orders := range [][2][]int{{ascending, random.Perm(keyCount)}, {random.Perm(keyCount), ascending}} {
		for _, index := range orders[0] {
			position := c.ordered.seek(makeQueueKey(index))
			c.insert(&position, makeQueueKey(index), keyState{}, statusClean, false)
		}
		c.checkIndexes()
		require.Equal(t, 2, c.ordered.seek(nil).leafLevel)
		for removedCount, index := range orders[1] {
			require.True(t, c.remove(c.find(makeQueueKey(index)), false))
			require.Nil(t, c.find(makeQueueKey(index)))
			if removedCount%5000 == 0 {
				c.checkIndexes()
			}
		}
		c.checkIndexes()
		require.True(t, c.ordered.root.isLeaf())
		require.Len(t, c.ordered.leaves.slabs, 1)
	}
}

func TestEmptyLeafMovesWithinItsPool(t *testing.T) {
	c := newCache(maxBlockSize, maxHashPartitionCount)
	for index := range 10_000 {
		position := c.ordered.seek(formatKey(index))
		c.insert(&position, formatKey(index), keyState{}, statusClean, false)
	}
	last := c.ordered.seekLast()
	last.leaf().node.truncate(0)
	unused := c.ordered.leaves.getLeaf(leafID{})
	c.ordered.freeLeaf(unused)
	parent := last.path[last.leafLevel-1]
	require.Same(t, unused, parent.node.getChild(parent.index))
}
