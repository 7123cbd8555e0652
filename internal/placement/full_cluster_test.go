package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/diskspace"
	"github.com/primakv/primakv/internal/wire"
)

// newFullCluster returns nodeCount nodes with 16 shards, of which the first largeShardCount hold nearly all data.
// The fullest node is 1 MiB below its reserve.
func newFullCluster(nodeCount, largeShardCount int) *diskCluster {
	c := &diskCluster{
		clusterMap: topology{nodeCount, 1, 1, 16}.createMap(), health: map[uint32]Health{},
		shardSizes: slices.Concat([]int64{0}, slices.Repeat([]int64{testShardSize}, largeShardCount), slices.Repeat([]int64{1 << 10}, 16-largeShardCount)),
	}
	for _, node := range c.clusterMap.Nodes {
		space := c.measureDisk(node.Id)
		c.totalBytes = max(c.totalBytes, space.DataBytes+space.ReserveBytes-1<<20)
	}
	return c
}

func (c *diskCluster) getLevel(nodeID int) diskspace.Level {
	return diskspace.GetLevel(c.measureDisk(uint32(nodeID)))
}

func TestBalancingLeavesAnAddedNodeAboveItsReserve(t *testing.T) {
	for largeShardCount := 1; largeShardCount <= 16; largeShardCount++ {
		c := newFullCluster(6, largeShardCount)
		addNode(c.clusterMap, "0")
		c.runMoves(t, func() { require.Less(t, c.getLevel(7), diskspace.Full, "largeShardCount=%d", largeShardCount) })
		require.NotZero(t, countGroupsOn(c.clusterMap, 7), "largeShardCount=%d", largeShardCount)
	}
}

func TestAddedNodeRelievesEachNodeOfAFullCluster(t *testing.T) {
	for _, nodeCount := range []int{3, 4, 6} {
		c := newFullCluster(nodeCount, 16)
		addNode(c.clusterMap, "0")
		c.runMoves(t, func() {})
		for nodeID := 1; nodeID <= nodeCount+1; nodeID++ {
			require.Less(t, c.getLevel(nodeID), diskspace.Full, "node %d, nodeCount=%d", nodeID, nodeCount)
		}
	}
}

func TestFullClusterRebuildsANodeOfEqualSize(t *testing.T) {
	for largeShardCount := 1; largeShardCount <= 16; largeShardCount++ {
		c := newFullCluster(3, largeShardCount)
		slices.Reverse(c.shardSizes[1:]) // The last large shard takes node 4 below its reserve, after which it is no target.
		c.health[1] = Dead
		addNode(c.clusterMap, "0")
		c.runMoves(t, func() {})
		require.Zero(t, countGroupsOn(c.clusterMap, 1), "largeShardCount=%d", largeShardCount)
	}
}

func TestRepairLeavesItsTargetTwoThirdsOfItsReserve(t *testing.T) {
	for largeShardCount := 1; largeShardCount <= 16; largeShardCount++ {
		c := newFullCluster(3, largeShardCount)
		c.totalBytes -= c.totalBytes / 8
		c.clusterMap.Nodes[0].State = wire.NodeState_DRAINING
		addNode(c.clusterMap, "0")
		c.runMoves(t, func() { require.Less(t, c.getLevel(4), diskspace.Critical, "largeShardCount=%d", largeShardCount) })
	}
}
