package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
)

func TestVoteFromAnotherRestartThanThePreVoteDoesNotCount(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes)
	c.crash(1, 2, 3)
	c.filter = func(message *wire.RaftMessage) bool {
		if message.Type == wire.RaftMessageType_RAFT_VOTE_RESPONSE {
			message.Nonce += 2
		}
		return true
	}
	c.start(1, 2, 3)
	c.Advance(0)
	require.False(t, c.advanceUntil(10*time.Second, func() bool { return c.getReplica(1, 0).leadership != nil }))
	c.filter = nil
	c.waitUntilConverged()
}

func TestLeaderOnAnOldCopyCannotWinItsTermAgain(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes)
	c.crash(1)
	voter := c.getReplica(2, 0)
	require.EqualValues(t, 1, voter.store.vote)
	voter.forgetLeader()
	var response *wire.RaftMessage
	c.filter = func(message *wire.RaftMessage) bool {
		response = message
		return false
	}
	voter.receive(&wire.RaftMessage{
		Type: wire.RaftMessageType_RAFT_PRE_VOTE, From: 1, To: 2, Term: voter.store.term, Index: voter.store.lastIndex(), LogTerm: voter.store.lastTerm(),
	})
	c.Advance(10 * time.Millisecond)
	require.True(t, response.GetReject())
}

func TestHeartbeatDoesNotCommitAConflictingSuffix(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes)
	c.getNode(1).isIsolated = true
	c.call(1, c.makeWrite(0, 0))
	c.waitUntil(3*time.Second, func() bool { return c.findLeader(0) > 1 })
	c.write(0, 5)
	stale, leader := c.getReplica(1, 0), c.getReplica(c.findLeader(0), 0)
	commit := stale.store.commit
	require.Greater(t, stale.store.lastIndex(), commit)
	// The leader sends this commit index to a replica that acknowledged it before its disk was restored.
	stale.receive(&wire.RaftMessage{
		Type: wire.RaftMessageType_RAFT_HEARTBEAT, From: leader.id, To: 1, Term: leader.store.term, Commit: stale.store.lastIndex(),
	})
	c.Advance(10 * time.Millisecond)
	require.Equal(t, commit, stale.store.commit)
}
