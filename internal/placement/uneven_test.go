package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

func createMapInZones(zones string) *wire.ClusterMap {
	var nodes []*wire.Node
	for index, zone := range zones {
		nodes = append(nodes, &wire.Node{Address: fmt.Sprintf("host%d:1", index), Zone: string(zone)})
	}
	clusterMap := CreateMap("test", nodes, 12)
	clusterMap.ClusterVersion = clusterversion.Version5
	return clusterMap
}

func TestMetadataGroupGrowsOnlyIfNoZoneGetsAMajority(t *testing.T) {
	clusterMap := createMapInZones("abc")
	for _, step := range []struct {
		zone                 string
		expectedReplicaCount int
	}{{"a", 3}, {"a", 3}, {"a", 3}, {"b", 5}} {
		addNode(clusterMap, step.zone)
		clusterMap, _ = rebalanceFully(t, clusterMap, nil)
		requireSeparated(t, clusterMap, getZone)
		require.Len(t, clusterMap.Groups[keyspace.MetadataGroup].NodeIds, step.expectedReplicaCount)
	}
}

func TestNewClusterHasNoMetadataMajorityInOneZoneOrHost(t *testing.T) {
	requireSeparated(t, createMapInZones("aaabc"), getZone)
	nodes := []*wire.Node{{Address: "a:1"}, {Address: "a:2"}, {Address: "a:3"}, {Address: "b:1"}, {Address: "c:1"}}
	requireSeparated(t, CreateMap("test", nodes, 4), getHost)
}

func TestMetadataMajorityInOneZoneShrinksWithoutACopy(t *testing.T) {
	clusterMap := createMapInZones("aaabc")
	clusterMap.Groups[keyspace.MetadataGroup].NodeIds = []uint32{1, 2, 3, 4, 5}
	clusterMap, copyCount := rebalanceFully(t, clusterMap, nil)
	requireSeparated(t, clusterMap, getZone)
	require.Zero(t, copyCount)
}

func TestEveryGroupStaysInBothRemainingZones(t *testing.T) {
	const onlyNodeOfZoneB = 4
	clusterMap, _ := rebalanceFully(t, createMapInZones("aaabc"), map[uint32]Health{5: Dead})
	require.Zero(t, countGroupsOn(clusterMap, 5))
	require.Equal(t, len(clusterMap.Groups), countGroupsOn(clusterMap, onlyNodeOfZoneB))
}

func TestAddedNodesRelieveFullNodes(t *testing.T) {
	clusterMap := createMapInZones("aaa")
	for range 3 {
		addNode(clusterMap, "a")
	}
	clusterMap, _ = rebalanceFully(t, clusterMap, map[uint32]Health{1: DiskFull, 2: DiskFull, 3: DiskFull})
	require.Zero(t, getSpread(clusterMap, getAddress, 3))
}

func TestFullNodeIsTheFirstSourceOfAMove(t *testing.T) {
	for fullID := uint32(1); fullID <= 3; fullID++ {
		clusterMap := createMapInZones("aaa")
		addNode(clusterMap, "a")
		next := Rebalance(clusterMap, observeSettled(clusterMap, map[uint32]Health{fullID: DiskFull}), 1)
		require.True(t, slices.ContainsFunc(next.GetGroups(), func(group *wire.Placement) bool { return !slices.Contains(group.NodeIds, fullID) }))
	}
}

func TestReplacementOfADeadNodeGivesNoZoneAMetadataMajority(t *testing.T) {
	const nodeOfZoneB = 5
	clusterMap, _ := rebalanceFully(t, createMapInZones("aaabbc"), map[uint32]Health{nodeOfZoneB: Dead})
	requireSeparated(t, clusterMap, getZone)
}

func TestMetadataGroupKeepsItsSizeBeforeVersion5(t *testing.T) {
	clusterMap := createMapInZones("aaabc")
	clusterMap.ClusterVersion, clusterMap.Groups[keyspace.MetadataGroup].NodeIds = clusterversion.Base, []uint32{1, 2, 3, 4, 5}
	clusterMap, _ = rebalanceFully(t, clusterMap, nil)
	require.Len(t, clusterMap.Groups[keyspace.MetadataGroup].NodeIds, 5)
}

func TestMetadataGroupOnFourRemainingNodesNeedsNoZone(t *testing.T) {
	for zones, deadIDs := range map[string][]uint32{"aaabbc": {5, 3}, "aabbc": {4}} {
		clusterMap, health := createMapInZones(zones), map[uint32]Health{}
		for _, nodeID := range deadIDs {
			health[nodeID] = Dead
			clusterMap, _ = rebalanceFully(t, clusterMap, health)
			require.Len(t, clusterMap.Groups[keyspace.MetadataGroup].NodeIds, 3, "zones %s without node %d", zones, nodeID)
			requireSeparated(t, clusterMap, getZone)
		}
	}
}

// The status of either release must agree with the nodes of the other on whether a move is pending.
func TestTwoZonesAreSeparatedOnlyFromVersion5(t *testing.T) {
	const onlyNodeOfZoneB = 5
	evenMap := createMapInZones("aaaaa")
	evenMap.Nodes[onlyNodeOfZoneB-1].Zone, evenMap.ClusterVersion = "b", clusterversion.Base
	require.Nil(t, Rebalance(evenMap, observeSettled(evenMap, nil), testMaxMoves))

	evenMap.ClusterVersion = clusterversion.Version5
	separatedMap, _ := rebalanceFully(t, evenMap, nil)
	require.Equal(t, len(separatedMap.Groups), countGroupsOn(separatedMap, onlyNodeOfZoneB))
}

func TestBalancingEmptiesNoZoneBeforeVersion5(t *testing.T) {
	const onlyNodeOfZoneB = 4
	clusterMap := createMapInZones("aaabc")
	clusterMap.ClusterVersion = clusterversion.Base
	clusterMap, _ = rebalanceFully(t, clusterMap, map[uint32]Health{5: Dead})
	require.Equal(t, len(clusterMap.Groups), countGroupsOn(clusterMap, onlyNodeOfZoneB))
}
