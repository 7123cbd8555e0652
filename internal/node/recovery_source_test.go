package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

func TestSecondCopyNeedsEvidenceFromTheCurrentGeneration(t *testing.T) {
	const generation = 2
	clusterMap := &wire.ClusterMap{Generation: generation, Groups: []*wire.Placement{{NodeIds: []uint32{1, 2, 3}}, {NodeIds: []uint32{2, 3, 4}}}}
	for name, test := range map[string]struct {
		change   func(status *wire.ReplicaStatus)
		expected bool
	}{
		"leader of two voters": {func(*wire.ReplicaStatus) {}, true},
		"follower":             {func(s *wire.ReplicaStatus) { s.LeaderNodeId, s.Serving = 2, false }, true},
		"no leader":            {func(s *wire.ReplicaStatus) { s.LeaderNodeId, s.Serving = 0, false }, false},
		"leader before commit": {func(s *wire.ReplicaStatus) { s.Serving = false }, false},
		"only voter":           {func(s *wire.ReplicaStatus) { s.VoterNodeIds, s.LearnerNodeIds = []uint32{1}, []uint32{2, 3} }, false},
		"demoted second voter": {func(s *wire.ReplicaStatus) { s.DemotedNodeIds = []uint32{2} }, false},
		"previous generation":  {func(s *wire.ReplicaStatus) { s.Term = keyspace.GetFirstTerm(generation) - 1 }, false},
		"unreported group":     {func(s *wire.ReplicaStatus) { s.Group = 1 }, false},
	} {
		status := &wire.ReplicaStatus{
			ReplicaId: keyspace.MakeReplicaID(0, 1), Term: keyspace.GetFirstTerm(generation) + 1, LeaderNodeId: 1, Serving: true, VoterNodeIds: []uint32{1, 2},
		}
		test.change(status)
		report := &wire.NodeReport{NodeId: 1, Replicas: []*wire.ReplicaReport{{Status: status}}}
		require.Equal(t, test.expected, hasSecondCopyOfAllGroups(clusterMap, report), name)
	}
}
