package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// Any change of a message alters the schedules of these seeds. See journal/bug-late-commit-after-a-restart.md.
func TestCommitOfAllShardsFollowsARestartInTime(t *testing.T) {
	for _, seed := range []uint64{203008737, 203106728, 203108991} {
		s := newSimulation(seed, nil)
		require.NoError(t, s.runScript(func(s *simulation) error {
			s.requiresRestartCheck = true
			return s.run()
		}), "seed %d", seed)
		require.Positive(t, s.coverage["restart while another node was dead"], "seed %d", seed)
	}
}

// recoverBesideDrain returns 3 nodes, of which the one at drainedIndex is draining. Only the first two had the metadata group.
func recoverBesideDrain(t *testing.T, shardCount, drainedIndex int) (s *simulation, survivors []*machine) {
	s = startIdleCluster(t, 1, 4, shardCount)
	members := s.listMembers(keyspace.MetadataGroup)
	lost, spare := members[2], s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return !slices.Contains(members, m) })]
	survivors = []*machine{members[0], members[1], spare}
	lost.crash()
	lost.isLost = true
	spare.crash() // No replica can move before the recovery.
	s.scheduler.Advance(demotionTimeout)
	drain := &wire.SetNodeStateRequest{NodeId: s.findNode(survivors[drainedIndex]).Id, State: wire.NodeState_DRAINING}
	_, err := s.callNode("", &wire.AdminRequest{Body: &wire.AdminRequest_SetNodeState{SetNodeState: drain}})
	require.NoError(t, err)
	spare.start()
	_, err = s.recoverCluster(generation.Config{}, lost)
	require.NoError(t, err)
	s.scheduler.Advance(recoveryTimeout)
	require.NoError(t, s.waitUntil(recoveryTimeout, s.checkReplicas))
	return s, survivors
}

func TestCommitFollowsARestartAfterARecoveryBesideADrainingMetadataMember(t *testing.T) {
	s, survivors := recoverBesideDrain(t, 1, 1)
	require.NoError(t, s.checkCommitAfterRestart(survivors[0], survivors[2]))
}

func TestCommitFollowsARestartOnceANodeReplacesADrainingOne(t *testing.T) {
	s, survivors := recoverBesideDrain(t, 4, 2)
	require.Len(t, s.listMembers(keyspace.MetadataGroup), 2)
	require.NoError(t, s.restoreRedundancy())
	require.NoError(t, s.checkCommitAfterRestart(survivors[0], survivors[1]))
}
