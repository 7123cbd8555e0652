package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

const testForcedTerm = 5<<epochShift + 1

var (
	forcedFence    = Fence{Position: Position{Term: testForcedTerm}, Epoch: GetEpoch(testForcedTerm)}
	diskBeforeVote = DiskState{ReplicaID: 1, Term: 5, Last: Position{5, 10}}
	diskAfterVote  = DiskState{ReplicaID: 1, Term: testForcedTerm, Vote: 2, Last: Position{5, 10}}
)

func (s *State) restartOnDisk(disk DiskState) *State {
	restarted := Start(s.random, s.slot, disk, Position{})
	restarted.Attach(s.replica, disk)
	return restarted
}

func (s *State) makeStampedMessage() *wire.RaftMessage {
	message := &wire.RaftMessage{}
	s.Stamp(message)
	return message
}

func startIntactElector() *State {
	s := startTrustedReplica(diskAfterVote, &diskAfterVote.Last)
	s.RaiseFence(forcedFence)
	return s
}

func TestIntactElectorOutlastsRestartsButStaysRecovering(t *testing.T) {
	s := startIntactElector()
	for range 3 {
		s = s.restartOnDisk(diskAfterVote)
		require.Equal(t, recovering, s.trust)
		s.RaiseFence(forcedFence)
		require.True(t, s.isSenderIntactElector(s.makeStampedMessage()))
	}
}

func TestPossiblyStaleReplicaIsNoIntactElector(t *testing.T) {
	for name, fence := range map[string]Fence{
		"rejoin":         {Position: Position{testForcedTerm, 12}},
		"later election": {Position: Position{Term: testForcedTerm + 1<<epochShift}},
		"later epoch":    {Epoch: forcedFence.Epoch + 1},
	} {
		s := startIntactElector()
		earlierVote := s.makeStampedMessage()
		s.RaiseFence(fence)
		require.False(t, s.isSenderIntactElector(earlierVote), name)
		require.False(t, s.hasValidMarker(), name)
		require.False(t, s.restartOnDisk(diskAfterVote).hasValidMarker(), name)
	}
	require.False(t, startIntactElector().restartOnDisk(diskBeforeVote).hasValidMarker(), "stale disk")

	s := startIntactElector()
	require.Error(t, s.CheckRollback(&wire.RaftMessage{AcknowledgedTerm: testForcedTerm, RecipientAcknowledgedIndex: 11}))
	s.Distrust()
	require.False(t, s.hasValidMarker(), "restored marker")

	s = startTrustedReplica(diskAfterVote, &diskAfterVote.Last)
	s.RaiseFence(Fence{Position: Position{5, 11}})
	s.RaiseFence(forcedFence)
	require.False(t, s.hasValidMarker(), "earlier fence")
}

// The vote in diskAfterVote may be that of a later process on another host.
func TestIntactElectorNeedsItsVoteInTheMarker(t *testing.T) {
	for _, disk := range []DiskState{diskBeforeVote, diskAfterVote} {
		s := startTrustedReplica(diskBeforeVote, &diskBeforeVote.Last).restartOnDisk(disk).restartOnDisk(disk)
		require.Equal(t, resumed, s.trust)
		s.RaiseFence(forcedFence)
		require.False(t, s.hasValidMarker())
	}
}
