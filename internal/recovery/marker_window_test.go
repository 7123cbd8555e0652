package recovery

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

// startTrustedReplica returns a replica with the log of disk, of which *last is the current end.
func startTrustedReplica(disk DiskState, last *Position) *State {
	s := Start(rand.New(rand.NewPCG(1, 1)), new(MarkerSlot), disk, Position{})
	s.Attach(Replica{
		ID: 1, GetCommitted: func() Position { return Position{} }, Send: func(*wire.RaftMessage) {},
		LacksEntry: func(position Position) bool { return position.Term != last.Term },
	}, disk)
	s.Trust()
	return s
}

func (s *State) resumesOn(term uint64, last Position) bool {
	return Start(s.random, s.slot, DiskState{ReplicaID: 1, Term: term, Last: last}, Position{}).trust == resumed
}

// The leader of term 6 replaces entry 10 of term 5 with one of term 4.
func TestMarkerSurvivesAKillWhileAnEarlierTermReplacesEntries(t *testing.T) {
	replaced, last := Position{5, 10}, Position{5, 10}
	s := startTrustedReplica(DiskState{ReplicaID: 1, Term: 5, Last: replaced}, &last)
	last = Position{4, 10}
	s.RecordWrite(last)
	for range 2 {
		require.True(t, s.resumesOn(5, replaced))
		require.True(t, s.resumesOn(6, last))
		require.False(t, s.resumesOn(5, Position{4, 9}))
		require.False(t, s.resumesOn(6, Position{6, 11}))
		s.RecordSync(DiskState{ReplicaID: 1, Term: 5, Last: replaced}) // An earlier write.
	}
	last = Position{4, 11}
	s.RecordWrite(last)
	s.RecordSync(DiskState{ReplicaID: 1, Term: 6, Last: last})
	require.False(t, s.resumesOn(6, Position{4, 10}))
}

func TestHeartbeatKeepsAMarkerValidOnlyForACommittedFenceOfAnotherNode(t *testing.T) {
	for _, test := range []struct {
		fencedNodeID          uint32
		isCommitted, expected bool
	}{{2, true, true}, {2, false, false}, {1, true, false}, {allNodes, true, false}} {
		last := Position{5, 10}
		s := startTrustedReplica(DiskState{ReplicaID: 1, Term: 5, Last: last}, &last)
		heartbeat := &wire.RaftMessage{
			Type: wire.RaftMessageType_RAFT_HEARTBEAT, Term: 5, FenceTerm: 5, FenceIndex: 20, IsFenceCommitted: test.isCommitted,
			NodeFences: []*wire.NodeFence{{NodeId: test.fencedNodeID, Term: 5, Index: 20}},
		}
		s.MergeFence(heartbeat)
		require.NoError(t, s.HandleLeaderMessage(heartbeat))
		require.Equal(t, test.expected, s.resumesOn(5, last), "%+v", test)
	}
}

func TestUnsyncedEntryOfANewEpochKeepsNoMarkerValid(t *testing.T) {
	last, forcedTerm := Position{5, 10}, uint64(1<<epochShift)
	s := startTrustedReplica(DiskState{ReplicaID: 1, Term: forcedTerm, Last: last}, &last)
	s.RaiseFence(Fence{Position: Position{Term: forcedTerm}, Epoch: 1})
	s.Trust()
	s.RecordWrite(Position{forcedTerm, 11})
	require.False(t, s.resumesOn(forcedTerm, last))
}
