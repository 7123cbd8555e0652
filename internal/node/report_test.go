package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

// A rolling restart would otherwise stop the next node while the group has only two voters.
func TestNodeWithALearnerIsNotReady(t *testing.T) {
	clusterMap := &wire.ClusterMap{Nodes: []*wire.Node{{Id: 1}, {Id: 2}, {Id: 3}}, Groups: []*wire.Placement{{NodeIds: []uint32{1, 2, 3}}}}
	status := &wire.ReplicaStatus{ReplicaId: 1, LeaderNodeId: 2, Role: wire.ReplicaRole_ROLE_LEARNER, VoterNodeIds: []uint32{2, 3}}
	report := &wire.NodeReport{NodeId: 1, Replicas: []*wire.ReplicaReport{{Status: status}}}
	var tracker readinessTracker
	require.False(t, tracker.evaluateReport(clusterMap, report))
	status.Role, status.VoterNodeIds = wire.ReplicaRole_ROLE_FOLLOWER, []uint32{1, 2, 3}
	require.True(t, tracker.evaluateReport(clusterMap, report))
}
