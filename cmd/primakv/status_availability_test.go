package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/wire"
)

func TestGroupWhoseQuorumNeedsBlockedStorageIsUnavailable(t *testing.T) {
	for name, test := range map[string]struct {
		voterIDs, demotedIDs []uint32
		deadID, recoveringID uint32
		cause                wire.DelayCause
		isAvailable          bool
	}{
		"two voters":               {voterIDs: []uint32{1, 2}, cause: wire.DelayCause_DELAY_STORAGE},
		"beside a dead voter":      {voterIDs: []uint32{1, 2, 3}, deadID: 3, cause: wire.DelayCause_DELAY_STORAGE},
		"beside a restarted voter": {voterIDs: []uint32{1, 2, 3}, recoveringID: 3, cause: wire.DelayCause_DELAY_STORAGE},
		"beside a demoted node":    {voterIDs: []uint32{1, 2, 3}, demotedIDs: []uint32{3}, cause: wire.DelayCause_DELAY_STORAGE},
		"beside two working nodes": {voterIDs: []uint32{1, 2, 3}, cause: wire.DelayCause_DELAY_STORAGE, isAvailable: true},
		"demoted itself":           {voterIDs: []uint32{1, 2, 3}, demotedIDs: []uint32{2}, cause: wire.DelayCause_DELAY_STORAGE, isAvailable: true},
		"another cause":            {voterIDs: []uint32{1, 2}, cause: wire.DelayCause_DELAY_ORACLE, isAvailable: true},
	} {
		leader := &wire.ReplicaStatus{ReplicaId: 1, Serving: true, VoterNodeIds: test.voterIDs, DemotedNodeIds: test.demotedIDs}
		status := &wire.ClusterStatus{Metadata: &wire.GroupStatus{LeaderNodeId: 1, Replicas: []*wire.ReplicaStatus{leader}}}
		for _, id := range test.voterIDs {
			status.Nodes = append(status.Nodes, &wire.NodeStatus{Id: id, Live: id != test.deadID})
		}
		if test.recoveringID != 0 {
			status.Metadata.Replicas = append(status.Metadata.Replicas, &wire.ReplicaStatus{ReplicaId: uint64(test.recoveringID), Recovering: true})
		}
		status.Nodes[1].Health = &wire.NodeHealth{Condition: wire.HealthCondition_HEALTH_BLOCKED, Cause: test.cause}
		if err := checkAvailability(status); test.isAvailable {
			require.NoError(t, err, name)
		} else {
			require.ErrorIs(t, err, primakv.ErrUnavailable, name)
			require.ErrorContains(t, err, "blocked storage of nodes [2]", name)
		}
	}
}
