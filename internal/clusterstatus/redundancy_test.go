package clusterstatus

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/wire"
)

// buildSettledReports returns a report of each node in nodeIDs, in which every group has the voters and the leader of clusterMap.
func buildSettledReports(clusterMap *wire.ClusterMap, nodeIDs ...uint32) (reports []*wire.NodeReport) {
	for _, nodeID := range nodeIDs {
		report := &wire.NodeReport{NodeId: nodeID}
		for group, assigned := range clusterMap.Groups {
			for index, memberID := range assigned.NodeIds {
				if memberID == nodeID {
					report.Replicas = append(report.Replicas, &wire.ReplicaReport{Shard: new(wire.ShardReport), Status: &wire.ReplicaStatus{
						Group: uint32(group), ReplicaId: uint64(nodeID), Term: 2, LeaderNodeId: assigned.NodeIds[0], Serving: index == 0, VoterNodeIds: slices.Sorted(slices.Values(assigned.NodeIds)),
					}})
				}
			}
		}
		reports = append(reports, report)
	}
	return reports
}

func TestReplicasThatNoNodeCanTakeAreAProblem(t *testing.T) {
	for name, test := range map[string]struct {
		secondState wire.NodeState
		memberIDs   []uint32
	}{
		"one replica beside a drained node": {wire.NodeState_DRAINING, []uint32{1}},
		"two replicas":                      {wire.NodeState_ACTIVE, []uint32{1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			clusterMap, _ := newHealthyCluster()
			clusterMap.Nodes[1].State, clusterMap.Nodes[2].State = test.secondState, wire.NodeState_REMOVED
			for _, assigned := range clusterMap.Groups {
				assigned.NodeIds = test.memberIDs
			}
			status := Assemble(clusterMap, buildSettledReports(clusterMap, 1, 2))
			require.False(t, status.Shards[0].Ready)
			require.Contains(t, fmt.Sprint(status.Problems), fmt.Sprintf("only %d of 3 replicas", len(test.memberIDs)))
		})
	}
}

// Only the last shard has a replica on node 3, which can take no others.
func TestEachGroupWithTooFewReplicasIsAProblem(t *testing.T) {
	for name, test := range map[string]struct {
		thirdState wire.NodeState
		liveIDs    []uint32
	}{
		"draining": {wire.NodeState_DRAINING, []uint32{1, 2, 3}},
		"dead":     {wire.NodeState_ACTIVE, []uint32{1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			clusterMap := placement.CreateMap("test", []*wire.Node{{Address: "a:1"}, {Address: "b:1"}, {Address: "c:1"}}, 2)
			clusterMap.Nodes[2].State = test.thirdState
			clusterMap.Groups[0].NodeIds, clusterMap.Groups[1].NodeIds, clusterMap.Groups[2].NodeIds = []uint32{1, 2}, []uint32{1, 2}, []uint32{1, 2, 3}
			status := Assemble(clusterMap, buildSettledReports(clusterMap, test.liveIDs...))
			require.False(t, status.Metadata.Ready)
			require.False(t, status.Shards[0].Ready)
			require.Equal(t, slices.Contains(test.liveIDs, 3), status.Shards[1].Ready)
			require.Contains(t, fmt.Sprint(status.Problems), "only 2 of 3 replicas for the metadata group and shard 1, so the cluster tolerates no failure")
		})
	}
}

func TestClusterIsReadyOnceADeadNodeIsReplaced(t *testing.T) {
	var nodes []*wire.Node
	for index, zone := range []string{"a", "a", "b", "b", "c"} {
		nodes = append(nodes, &wire.Node{Address: fmt.Sprintf("host%d:1", index), Zone: zone})
	}
	clusterMap := placement.CreateMap("test", nodes, 8)
	clusterMap.ClusterVersion = clusterversion.Version5
	const deadID = 1
	getHealth := func(nodeID uint32) placement.Health {
		if nodeID == deadID {
			return placement.Dead
		}
		return placement.Live
	}
	for next := clusterMap; next != nil; {
		clusterMap = next
		observation := placement.Observation{GetHealth: getHealth}
		for _, assigned := range clusterMap.Groups {
			observation.Leaders = append(observation.Leaders, &wire.ReplicaStatus{Serving: true, LeaderNodeId: assigned.NodeIds[0], VoterNodeIds: slices.Sorted(slices.Values(assigned.NodeIds))})
		}
		next = placement.Rebalance(clusterMap, observation, 8)
	}
	status := Assemble(clusterMap, buildSettledReports(clusterMap, 2, 3, 4, 5))
	require.True(t, status.Ready, "%v", status.Problems)
}
