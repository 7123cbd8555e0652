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

func TestAssignLoopsSpreadsLeadersAndFollowers(t *testing.T) {
	const nodeID = 1
	for _, test := range []struct {
		nodeCount, shardCount        uint32
		leaderCounts, followerCounts []int // By loop.
	}{
		{3, 16, []int{5}, []int{11}},
		{3, 16, []int{3, 2}, []int{5, 6}},
		{3, 16, []int{0, 3, 2}, []int{0, 5, 6}},
		{3, 16, []int{0, 3, 2, 0}, []int{0, 0, 0, 11}},
		{3, 16, []int{0, 2, 2, 1, 0}, []int{0, 0, 0, 0, 11}},
		{3, 64, []int{0, 4, 4, 4, 3, 3, 3, 0, 0}, []int{0, 0, 0, 0, 0, 0, 0, 22, 21}},
		{8, 8, []int{0, 1, 0, 0, 0}, []int{0, 0, 1, 1, 0}},
		{8, 7, []int{0, 0, 0, 0, 0}, []int{0, 1, 1, 0, 0}},
		{1, 8, []int{0, 2, 2, 2, 2}, []int{0, 0, 0, 0, 0}},
	} {
		topology, loopCount := newRotatingTopology(test.nodeCount, test.shardCount), len(test.leaderCounts)
		loopIndexes := assignLoops(topology, nodeID, loopCount)
		require.Zero(t, loopIndexes[0], "loop of the metadata group")
		var counts [desiredNonMember + 1][]int
		for role := range counts {
			counts[role] = make([]int, loopCount)
		}
		for shard := uint32(1); topology.hasGroup(shard); shard++ {
			counts[topology.getRole(shard, nodeID)][loopIndexes[shard]]++
		}
		require.Equal(t, test.leaderCounts, counts[desiredLeader], "%+v", test)
		require.Equal(t, test.followerCounts, counts[desiredFollower], "%+v", test)
		if loopCount >= minLoopsToIsolateMetadata {
			require.NotContains(t, loopIndexes[1:], 0)
		}
	}
}
