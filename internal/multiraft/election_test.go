package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

// One frame holds the requests of two runs of a candidate, of which only the first has the voter's log.
func TestVoteIsDurableAndRepeatsTheChallengeOfItsOwnRequest(t *testing.T) {
	s := startScript(t, 3, 1, 2, 3)
	s.campaign(2, 3)
	earlier := s.findLastSent(wire.RaftMessageType_RAFT_VOTE, 2, 3)
	later := earlier.CloneVT()
	later.Index, later.RunId = earlier.Index-1, earlier.RunId+2
	voter, isGrantedByChallenge := s.getReplica(3, 0), map[uint64]bool{}
	s.filter = func(message *wire.RaftMessage) bool {
		if message.Type == wire.RaftMessageType_RAFT_VOTE_RESPONSE {
			require.False(t, voter.lastWrite.isPending())
			isGrantedByChallenge[message.Challenge] = !message.Reject
		}
		return false
	}
	s.getNode(3).process.host.HandleFrame(&wire.Frame{RaftMessages: []*wire.RaftMessage{earlier, later}}, nil)
	s.Advance(10 * time.Millisecond)
	require.Equal(t, map[uint64]bool{earlier.RunId: true, later.RunId: false}, isGrantedByChallenge)
}

func TestProbeResponseForAnotherRunOfTheCandidateDoesNotCount(t *testing.T) {
	s := startScript(t, 4, 1, 2, 3, 4)
	s.filter = func(message *wire.RaftMessage) bool {
		return s.recordMessage(message) && message.Type != wire.RaftMessageType_RAFT_PROBE_RESPONSE
	}
	s.campaign(2, 3, 4)
	s.requestVotes(2, 3, 4)
	s.deliver(s.findLastSent(wire.RaftMessageType_RAFT_PROBE_RESPONSE, 3, 2))
	response := s.findLastSent(wire.RaftMessageType_RAFT_PROBE_RESPONSE, 4, 2)
	delayed := response.CloneVT()
	delayed.Challenge += 2
	s.deliver(delayed)
	require.Nil(t, s.getReplica(2, 0).leadership)
	s.deliver(response)
	require.NotNil(t, s.getReplica(2, 0).leadership)
}
