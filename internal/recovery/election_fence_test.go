package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

// Replica 2 is trusted in the pre-vote, so the election raises no fence for it. Another process of its node may have ended that trust.
func TestRecoveryQuorumCountsNoUntrustedVoteWithoutItsFence(t *testing.T) {
	r := startTestReplica()
	require.True(t, r.deliverVotes(wire.RaftMessageType_RAFT_PRE_VOTE_RESPONSE, recovering, confirmed, confirmed, confirmed))
	require.False(t, r.deliverVotes(wire.RaftMessageType_RAFT_VOTE_RESPONSE, recovering, recovering, confirmed, confirmed))
	require.True(t, r.deliverVote(r.makeMessage(wire.RaftMessageType_RAFT_VOTE_RESPONSE, 5, confirmed)))
}

func TestElectorThatLosesItsTrustAfterItsVoteNeedsANewFence(t *testing.T) {
	r := startTestReplica()
	for _, kind := range []wire.RaftMessageType{wire.RaftMessageType_RAFT_PRE_VOTE_RESPONSE, wire.RaftMessageType_RAFT_VOTE_RESPONSE} {
		require.True(t, r.deliverVotes(kind, recovering, confirmed, confirmed, confirmed))
	}
	r.deliverRejoinRequest()
	require.Empty(t, r.sent)
	require.EqualValues(t, 11, r.peer.GetPendingFenceIndex())
}
