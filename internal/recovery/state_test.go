package recovery

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

const (
	confirmed  = wire.ReplicaTrust_TRUST_CONFIRMED
	recovering = wire.ReplicaTrust_TRUST_RECOVERING
)

// testReplica is replica 1 of 5, with a log that ends at index 10 of term 1. It campaigns in term 2, or leads it.
type testReplica struct {
	*State
	peer   Peer
	probes []*wire.RaftMessage
	sent   []*wire.RaftMessage // The other messages.
}

func startTestReplica() *testReplica {
	last := Position{1, 10}
	r := &testReplica{State: Start(rand.New(rand.NewPCG(1, 1)))}
	r.Attach(Replica{
		ID:            1,
		GetCommitted:  func() Position { return last },
		LacksEntry:    func(Position) bool { return false },
		ListVoterSets: func() [][]uint64 { return [][]uint64{{1, 2, 3, 4, 5}} },
		IsDiskStale:   func() bool { return false },
		Send:          r.recordMessage,
	}, last)
	return r
}

func (r *testReplica) recordMessage(message *wire.RaftMessage) {
	if message.Type == wire.RaftMessageType_RAFT_PROBE {
		r.probes = append(r.probes, message)
	} else {
		r.sent = append(r.sent, message)
	}
}

// makeMessage returns a message of the replica from, which knows the candidate's fence.
func (r *testReplica) makeMessage(kind wire.RaftMessageType, from uint64, trust wire.ReplicaTrust) *wire.RaftMessage {
	message := &wire.RaftMessage{Type: kind, From: from, Term: 2, Index: 10, Challenge: r.runID}
	r.Stamp(message)
	message.Trust, message.RunId = trust, from
	return message
}

// deliverVotes delivers the votes of replicas 1, 2 and so on, and reports whether they have won.
func (r *testReplica) deliverVotes(kind wire.RaftMessageType, trusts ...wire.ReplicaTrust) (isWon bool) {
	for index, trust := range trusts {
		isWon = r.deliverVote(r.makeMessage(kind, uint64(index+1), trust))
	}
	return isWon
}

func (r *testReplica) deliverVote(vote *wire.RaftMessage) (isWon bool) {
	r.MergeFence(vote)
	r.probes = nil
	campaign := Campaign{Term: 2, IsPreVote: vote.Type == wire.RaftMessageType_RAFT_PRE_VOTE_RESPONSE}
	winningVotes, _ := r.HandleVote(vote, campaign)
	isWon = winningVotes != nil
	for _, probe := range r.probes {
		response := &wire.RaftMessage{From: probe.To, RunId: probe.To, Challenge: probe.Challenge}
		isWon = isWon || r.ConfirmVotes(response, campaign) != nil
	}
	return isWon
}

func (r *testReplica) deliverRejoinRequest() {
	r.HandleRejoinRequest(r.makeMessage(wire.RaftMessageType_RAFT_REJOIN, 2, recovering), &r.peer, 0)
}

func TestTrustedVoteDoesNotCountIfAnotherVoterKnowsALaterFence(t *testing.T) {
	for fenceTerm, expected := range map[uint64]bool{0: true, 1: false} {
		r := startTestReplica()
		require.True(t, r.deliverVotes(wire.RaftMessageType_RAFT_PRE_VOTE_RESPONSE, confirmed, confirmed, confirmed))
		require.False(t, r.deliverVotes(wire.RaftMessageType_RAFT_VOTE_RESPONSE, confirmed, confirmed))
		vote := r.makeMessage(wire.RaftMessageType_RAFT_VOTE_RESPONSE, 3, confirmed)
		vote.FenceTerm, vote.FenceIndex = fenceTerm, 11*fenceTerm
		require.Equal(t, expected, r.deliverVote(vote))
	}
}

// It is trusted once it leads, so a process on its former host must lose its trust.
func TestRecoveringCandidateRaisesTheFenceDespiteATrustedMajority(t *testing.T) {
	r := startTestReplica()
	require.True(t, r.deliverVotes(wire.RaftMessageType_RAFT_PRE_VOTE_RESPONSE, recovering, confirmed, confirmed, confirmed))
	require.Equal(t, Position{Term: 2}, r.fence)
}

func TestRecoveringVoterGainsNothingFromAnElectionWithoutAFence(t *testing.T) {
	r := startTestReplica()
	require.True(t, r.deliverVotes(wire.RaftMessageType_RAFT_PRE_VOTE_RESPONSE, confirmed, recovering, confirmed, confirmed))
	require.Zero(t, r.fence)
	require.False(t, r.deliverVotes(wire.RaftMessageType_RAFT_VOTE_RESPONSE, confirmed, recovering, recovering, confirmed))
	require.True(t, r.deliverVote(r.makeMessage(wire.RaftMessageType_RAFT_VOTE_RESPONSE, 5, confirmed)))
	r.deliverRejoinRequest()
	require.Empty(t, r.sent)
}

func TestReplicaRejoinsAfterARound(t *testing.T) {
	r := startTestReplica()
	r.deliverRejoinRequest()
	r.RaisePendingFence(&r.peer)
	challenge := r.peer.probe.challenge
	for _, response := range []*wire.RaftMessage{
		{From: 2, Term: 2, Challenge: challenge}, {From: 2, Term: 2, Challenge: challenge}, {From: 6, Term: 2, Challenge: challenge},
		{From: 3, Term: 3, Challenge: challenge}, {From: 4, Term: 2, Challenge: challenge + 2}, {From: 5, Term: 2, Challenge: challenge},
	} {
		require.Empty(t, r.sent)
		r.ConfirmLeader(response, &r.peer)
	}
	require.Equal(t, wire.RaftMessageType_RAFT_REJOIN_RESPONSE, r.sent[0].Type)
}

// The request may be a delayed one, and the pending fence withholds the entries that its healthy sender needs.
func TestResponseCancelsAPendingFence(t *testing.T) {
	r := startTestReplica()
	for range 2 {
		r.deliverRejoinRequest()
		require.EqualValues(t, 11, r.peer.GetPendingFenceIndex())
		r.peer.RecordResponse()
		require.Zero(t, r.peer.GetPendingFenceIndex())
	}
}

func TestRecoveryQuorumWaitsForTheVoteOfTheCandidate(t *testing.T) {
	r := startTestReplica()
	require.True(t, r.deliverVotes(wire.RaftMessageType_RAFT_PRE_VOTE_RESPONSE, recovering, confirmed, confirmed, confirmed))
	for id := uint64(2); id <= 5; id++ {
		require.False(t, r.deliverVote(r.makeMessage(wire.RaftMessageType_RAFT_VOTE_RESPONSE, id, confirmed)))
	}
	require.True(t, r.deliverVotes(wire.RaftMessageType_RAFT_VOTE_RESPONSE, recovering))
}
