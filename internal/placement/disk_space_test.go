package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/diskspace"
	"github.com/primakv/primakv/internal/wire"
)

const testShardSize = 100 << 20

// diskCluster is a cluster whose nodes have equal disks.
type diskCluster struct {
	clusterMap *wire.ClusterMap
	health     map[uint32]Health
	totalBytes int64
	shardSizes []int64 // Indexed by group.
}

// newDiskCluster returns 4 nodes with 24 shard replicas each, and disks that hold capacity replicas above their reserve.
func newDiskCluster(capacity int64) *diskCluster {
	reserveBytes, _ := diskspace.ComputeReserve(capacity*testShardSize, 0)
	return &diskCluster{
		clusterMap: topology{4, 1, 1, 32}.createMap(), health: map[uint32]Health{},
		totalBytes: capacity*testShardSize + reserveBytes + testShardSize/2,
		shardSizes: append([]int64{0}, slices.Repeat([]int64{testShardSize}, 32)...),
	}
}

func (c *diskCluster) measureDisk(nodeID uint32) *wire.DiskSpace {
	if c.health[nodeID] != Live {
		return nil
	}
	space := &wire.DiskSpace{TotalBytes: c.totalBytes}
	for id, assigned := range c.clusterMap.Groups {
		if slices.Contains(assigned.NodeIds, nodeID) {
			space.DataBytes += c.shardSizes[id]
		}
	}
	space.FreeBytes = c.totalBytes - space.DataBytes
	space.ReserveBytes, _ = diskspace.ComputeReserve(space.DataBytes, 0)
	return space
}

// observeCluster describes c after all its moves have finished.
func (c *diskCluster) observeCluster() Observation {
	observation := observeSettled(c.clusterMap, c.health)
	observation.GetDisk, observation.StoredBytes = c.measureDisk, c.shardSizes
	observation.GetHealth = func(nodeID uint32) Health {
		if diskspace.GetLevel(c.measureDisk(nodeID)) >= diskspace.Full {
			return DiskFull
		}
		return c.health[nodeID]
	}
	for _, assigned := range c.clusterMap.Groups {
		var replicas []*wire.ReplicaStatus
		for _, nodeID := range assigned.NodeIds {
			if c.health[nodeID] == Live {
				replicas = append(replicas, &wire.ReplicaStatus{ReplicaId: uint64(nodeID), VoterNodeIds: assigned.NodeIds})
			}
		}
		observation.Replicas = append(observation.Replicas, replicas)
	}
	return observation
}

// completeMoves rebalances until no move is left, and requires that each node stays above its reserve.
func (c *diskCluster) completeMoves(t *testing.T) {
	t.Helper()
	c.runMoves(t, func() {
		for _, node := range c.clusterMap.Nodes {
			require.Less(t, diskspace.GetLevel(c.measureDisk(node.Id)), diskspace.Full, "node %d", node.Id)
		}
	})
}

// runMoves rebalances until no move is left, and calls checkRound after each round.
func (c *diskCluster) runMoves(t *testing.T, checkRound func()) {
	t.Helper()
	for range 1000 {
		next := Rebalance(c.clusterMap, c.observeCluster(), testMaxMoves)
		if next == nil {
			return
		}
		c.clusterMap = next
		checkRound()
	}
	require.FailNow(t, "rebalancing does not end")
}

func TestBalancingLeavesRoomForTheReplicasOfANodeThatIsDown(t *testing.T) {
	for capacity := int64(24); capacity <= 40; capacity++ {
		c := newDiskCluster(capacity)
		c.health[1] = Suspect
		addNode(c.clusterMap, "0")
		c.completeMoves(t)
		c.clusterMap.Nodes[0].State = wire.NodeState_DRAINING
		c.completeMoves(t)
		require.Zero(t, countGroupsOn(c.clusterMap, 1), "capacity %d", capacity)
	}
}

func TestNodeThatIsDownDelaysNoBalancingOnLargeDisks(t *testing.T) {
	c := newDiskCluster(100)
	c.health[1] = Suspect
	addNode(c.clusterMap, "0")
	c.completeMoves(t)
	require.GreaterOrEqual(t, countGroupsOn(c.clusterMap, 5), 8)
}

func TestLargeShardsOverfillNoTarget(t *testing.T) {
	for largeID := 1; largeID < 32; largeID++ {
		c := newDiskCluster(48)
		c.shardSizes[largeID], c.shardSizes[largeID+1] = 11*testShardSize, 11*testShardSize
		c.health[1] = Dead
		c.completeMoves(t)
		addNode(c.clusterMap, "0")
		c.completeMoves(t)
	}
}
