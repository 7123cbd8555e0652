package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
)

// newRotatingTopology places three replicas of each group on consecutive nodes.
func newRotatingTopology(nodeCount, shardCount uint32) *topology {
	clusterMap := &wire.ClusterMap{}
	for group := range shardCount + 1 {
		nodeIDs := []uint32{group%nodeCount + 1, (group+1)%nodeCount + 1, (group+2)%nodeCount + 1}
		clusterMap.Groups = append(clusterMap.Groups, &wire.Placement{NodeIds: nodeIDs})
	}
	return newTopology(clusterMap)
}

func TestAssignLoopsSpreadsLeadersAndReplicas(t *testing.T) {
	const nodeID = 2
	for nodeCount := uint32(3); nodeCount <= 8; nodeCount++ {
		topology := newRotatingTopology(nodeCount, 64)
		for loopCount := 1; loopCount <= 9; loopCount++ {
			loopIndexes := assignLoops(topology, nodeID, loopCount)
			require.Zero(t, loopIndexes[0], "loop of the metadata group")
			leaderCounts, replicaCounts := make([]int, loopCount), make([]int, loopCount)
			for shard := uint32(1); topology.hasGroup(shard); shard++ {
				switch topology.getRole(shard, nodeID) {
				case desiredLeader:
					leaderCounts[loopIndexes[shard]]++
					replicaCounts[loopIndexes[shard]]++
				case desiredFollower:
					replicaCounts[loopIndexes[shard]]++
				case desiredNonMember:
				}
			}
			if loopCount >= minLoopsToIsolateMetadata {
				require.NotContains(t, loopIndexes[1:], 0)
				leaderCounts, replicaCounts = leaderCounts[1:], replicaCounts[1:]
			}
			for _, counts := range [][]int{leaderCounts, replicaCounts} {
				for _, count := range counts {
					require.InDelta(t, counts[0], count, 1, "%d nodes, %d loops: %v", nodeCount, loopCount, counts)
				}
			}
		}
	}
}
