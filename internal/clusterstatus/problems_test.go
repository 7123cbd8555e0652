package clusterstatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/wire"
)

// assembleShard returns the status of one shard that the map assigns to desiredNodeIDs. Of the nodes a to e, those
// in replicas are live.
func assembleShard(desiredNodeIDs []uint32, replicas map[uint32]*wire.ReplicaStatus) *wire.ClusterStatus {
	clusterMap := placement.CreateMap("test", []*wire.Node{{Address: "a:1"}, {Address: "b:1"}, {Address: "c:1"}, {Address: "d:1"}, {Address: "e:1"}}, 1)
	clusterMap.Groups[0].NodeIds, clusterMap.Groups[1].NodeIds = []uint32{5}, desiredNodeIDs
	reports := make([]*wire.NodeReport, 5)
	reports[4] = &wire.NodeReport{NodeId: 5, Replicas: []*wire.ReplicaReport{{Status: &wire.ReplicaStatus{ReplicaId: 5, Term: 1, LeaderNodeId: 5, Serving: true}}}}
	for nodeID, replica := range replicas {
		reports[nodeID-1] = &wire.NodeReport{NodeId: nodeID, Replicas: []*wire.ReplicaReport{{Status: replica}}}
		if replica != nil {
			replica.Group, replica.ReplicaId = 1, uint64(nodeID)
		}
	}
	return Assemble(clusterMap, reports)
}

// The shard moves from node 2 to node 4. Node 1 is wiped, and node 2 is down with the latest writes.
func TestShardWithoutALeaderWaitsForTheSourceOfAMove(t *testing.T) {
	status := assembleShard([]uint32{1, 3, 4}, map[uint32]*wire.ReplicaStatus{
		1: {Recovering: true}, 3: {Recovering: true, LastIndex: 9, LastTerm: 2, VoterNodeIds: []uint32{1, 2, 3}}, 4: nil,
	})
	require.Contains(t, status.Problems[0].Description, "those on b:1 are down")
	require.Contains(t, status.Problems[0].Action, "start b:1; if that is impossible")
	require.EqualValues(t, 1, status.Nodes[1].ReplicaCount)
}

func TestShardWithTwoLeadersIsNotReady(t *testing.T) {
	newReplica := func(term uint64, leaderNodeID uint32, isServing bool, voterNodeIDs ...uint32) *wire.ReplicaStatus {
		return &wire.ReplicaStatus{Term: term, LeaderNodeId: leaderNodeID, Serving: isServing, VoterNodeIds: voterNodeIDs}
	}
	replicas := map[uint32]*wire.ReplicaStatus{1: newReplica(3, 1, true, 1, 2, 3), 2: newReplica(3, 1, false, 1, 2, 3), 3: newReplica(2, 3, true, 1, 2, 3)}
	require.True(t, assembleShard([]uint32{1, 2, 3}, replicas).Shards[0].Ready, "the report of node 3 precedes an election")

	replicas[4] = newReplica(2, 4, true, 4, 5, 6)
	status := assembleShard([]uint32{1, 2, 3}, replicas)
	require.False(t, status.Shards[0].Ready)
	require.Equal(t, "shard 1: both a:1 and d:1 report that they lead, with different voters", status.Problems[0].Description)
}

// Node 1 has paused while it added node 2.
func TestSingleVoterBesideARecoveringLearnerNeedsARecovery(t *testing.T) {
	newReplica := func() *wire.ReplicaStatus {
		return &wire.ReplicaStatus{Recovering: true, LastIndex: 9, LastTerm: 2, VoterNodeIds: []uint32{1}, LearnerNodeIds: []uint32{2}}
	}
	problem := assembleShard([]uint32{1, 2}, map[uint32]*wire.ReplicaStatus{1: newReplica(), 2: newReplica(), 3: nil, 4: nil}).Problems[0]
	require.Contains(t, problem.Description, "the single voter on a:1")
	require.Contains(t, problem.Action, "run `primakv recover`, which")
	require.Contains(t, problem.Action, "the disks of a:1, b:1 cannot be verified")
	require.NotRegexp(t, "--confirm-current [ab]:1", problem.Action, "only the operator knows of a restore")
	require.Contains(t, problem.Action, "rebuilt from an empty store without becoming ready")
	require.NotContains(t, problem.Action, "wait for the election")
}

// Node 4 is a learner whose snapshot precedes the recovery that has retired the nodes 2 and 3. Node 1 has lost its store.
func TestShardWithoutALeaderWaitsForNoRetiredNode(t *testing.T) {
	clusterMap := placement.CreateMap("test", []*wire.Node{{Address: "a:1"}, {Address: "b:1"}, {Address: "c:1"}, {Address: "d:1"}}, 1)
	clusterMap.Groups[0].NodeIds, clusterMap.Groups[1].NodeIds = []uint32{4}, []uint32{1, 4}
	clusterMap.Nodes[1].State, clusterMap.Nodes[2].State = wire.NodeState_REMOVED, wire.NodeState_REMOVED
	status := Assemble(clusterMap, []*wire.NodeReport{{NodeId: 1}, {NodeId: 4, Replicas: []*wire.ReplicaReport{
		{Status: &wire.ReplicaStatus{ReplicaId: 4, Term: 1, LeaderNodeId: 4, Serving: true}},
		{Status: &wire.ReplicaStatus{Group: 1, ReplicaId: 4, Recovering: true, LastIndex: 9, LastTerm: 2, VoterNodeIds: []uint32{1, 2, 3}}},
	}}})
	require.Equal(t, "shard 1: no leader; the replicas on a:1 have no data", status.Problems[0].Description)
	for _, problem := range status.Problems {
		require.NotRegexp(t, "[bc]:1", problem.Action)
	}
}

func TestShardWithoutAnyCopyNeedsARecoveryOrABackup(t *testing.T) {
	for name, replicas := range map[string]map[uint32]*wire.ReplicaStatus{
		"missing":    {1: nil, 2: nil, 3: nil, 4: nil},
		"recovering": {1: {Recovering: true}, 2: {Recovering: true}, 3: nil, 4: nil},
	} {
		problem := assembleShard([]uint32{1, 2, 3}, replicas).Problems[0]
		require.Equal(t, "shard 1: no leader; the replicas on a:1, b:1, c:1 have no data", problem.Description, name)
		require.Contains(t, problem.Action, "restore a backup into a new cluster, or run `primakv recover`", name)
	}
}
