package multiraft

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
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

func TestAssignLoopsKeepsItsInvariants(t *testing.T) {
	for _, nodeCount := range []uint32{1, 2, 3, 4, 5, 8, 16, 384} {
		for _, shardCount := range []uint32{1, 2, 3, 4, 5, 7, 8, 16, 31, 64, 128} {
			topology := newRotatingTopology(nodeCount, shardCount)
			for _, nodeID := range []uint32{1, 2, nodeCount, nodeCount + 1} {
				for loopCount := 1; loopCount <= 17; loopCount++ {
					description := fmt.Sprintf("node %d of %d, %d shards, %d loops", nodeID, nodeCount, shardCount, loopCount)
					checkLoopAssignment(t, topology, nodeID, loopCount, description)
				}
			}
		}
	}
}

func checkLoopAssignment(t *testing.T, topology *topology, nodeID uint32, loopCount int, description string) {
	loopIndexes := assignLoops(topology, nodeID, loopCount)
	require.Len(t, loopIndexes, len(topology.groups), description)
	require.Zero(t, loopIndexes[0], "loop of the metadata group: %s", description)
	firstShardLoop := 0
	if loopCount >= minLoopsToIsolateMetadata {
		firstShardLoop = 1
	}
	shardLoopCount := loopCount - firstShardLoop
	require.GreaterOrEqual(t, slices.Min(loopIndexes[1:]), firstShardLoop, description)
	require.Less(t, slices.Max(loopIndexes), loopCount, description)

	// Each map has the number of shards on each loop that has any.
	leaders, followers, replicas, nonMembers := map[int]int{}, map[int]int{}, map[int]int{}, map[int]int{}
	for shard := uint32(1); topology.hasGroup(shard); shard++ {
		switch loop := loopIndexes[shard]; topology.getRole(shard, nodeID) {
		case desiredLeader:
			leaders[loop]++
			replicas[loop]++
		case desiredFollower:
			followers[loop]++
			replicas[loop]++
		default:
			nonMembers[loop]++
		}
	}
	requireEvenSpread(t, leaders, 0, "leaders: "+description)
	requireEvenSpread(t, followers, 0, "followers: "+description)
	requireEvenSpread(t, nonMembers, shardLoopCount, "shards that may move here: "+description)

	followerLoopCount := min((loopCount-1)/loopsPerFollowerLoop, sumCounts(followers))
	if followerLoopCount == 0 {
		requireEvenSpread(t, replicas, shardLoopCount, "replicas: "+description)
		return
	}
	require.Len(t, replicas, len(leaders)+len(followers), "a leader shares a loop with a follower: %s", description)
	require.Len(t, leaders, min(sumCounts(leaders), shardLoopCount-followerLoopCount), "loops of leaders: %s", description)
	require.Len(t, replicas, min(sumCounts(replicas), shardLoopCount), "replicas share a loop while another is idle: %s", description)
}

// requireEvenSpread requires that the counts differ by at most 1, and that the shards use at least
// minLoopCount loops unless each has its own.
func requireEvenSpread(t *testing.T, countsByLoop map[int]int, minLoopCount int, description string) {
	require.GreaterOrEqual(t, len(countsByLoop), min(sumCounts(countsByLoop), minLoopCount), description)
	if counts := slices.Sorted(maps.Values(countsByLoop)); len(counts) > 0 {
		require.LessOrEqual(t, counts[len(counts)-1]-counts[0], 1, "counts %v of %s", counts, description)
	}
}

func sumCounts(countsByLoop map[int]int) (sum int) {
	for _, count := range countsByLoop {
		sum += count
	}
	return sum
}
