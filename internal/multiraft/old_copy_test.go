package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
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

// startPromotion returns once the learner 4 has caught up. Its promotion is the entry at index.
func startPromotion(t *testing.T) (c *testCluster, leader *replica, index uint64) {
	c = startCluster(t, 1, Timing{}, 4, threeNodes)
	c.setPlacement(0, 1, 2, 3, 4)
	leader = c.getReplica(1, 0)
	c.waitUntil(time.Minute, func() bool { return len(leader.applied.Learners) == 1 })
	return c, leader, leader.store.lastIndex() + 1
}

// Nodes 1 and 2 are a majority before the promotion, and nodes 1, 3 and 4 after it. They share only
// node 1, which forgets an urgent write that followed the promotion and reached only node 2.
func TestEntryAfterAChangeNeedsAMajorityOfTheNewVoters(t *testing.T) {
	c, leader, index := startPromotion(t)
	requireUrgentWriteAwaitsPromotion(t, c, leader, index)
}

// A batch can end with a proposal, at maxRoundsPerBatch, and the tick that proposes the promotion can
// precede the next batch.
func TestChangeAfterAProposalWithoutAReadyBlocksProposals(t *testing.T) {
	c, leader, index := startPromotion(t)
	c.waitUntil(time.Second, func() bool {
		learner := leader.leadership.getPeer(leader.applied.Learners[0])
		return learner.isResponsive() && leader.getProgress(learner.id).Match == index-1
	})
	leader.machine.HandleCall(rpc.Call{Request: c.makeWrite(0, 0), Responder: newResponder(func(*wire.Response) {})})
	require.True(t, leader.propose())
	leader.tick()
	requireUrgentWriteAwaitsPromotion(t, c, leader, index+1)
}

// requireUrgentWriteAwaitsPromotion takes the index of the promotion, of which leader has no acknowledgement.
func requireUrgentWriteAwaitsPromotion(t *testing.T, c *testCluster, leader *replica, index uint64) {
	c.filter = func(message *wire.RaftMessage) bool {
		return message.Type != wire.RaftMessageType_RAFT_APPEND_RESPONSE || message.Index < index
	}
	c.waitUntil(time.Second, func() bool { return leader.store.lastIndex() == index })
	c.Advance(10 * time.Millisecond)
	restore := c.copyDisk(1)
	c.filter = func(message *wire.RaftMessage) bool {
		if message.Type == wire.RaftMessageType_RAFT_APPEND && message.To != 2 {
			message.Entries = message.Entries[:min(len(message.Entries), max(0, int(index)-int(message.Index)))]
		}
		// No other response commits the promotion before the leader has synced the write.
		return message.From == 1 || leader.store.commit >= index || message.From == 2 && !leader.lastWrite.isPending()
	}
	response := c.call(1, c.makeWrite(0, 0))
	leader.RequestUrgentProposal()
	c.Advance(500 * time.Millisecond)
	require.Len(t, c.getReplica(3, 0).applied.Voters, 4)
	require.Greater(t, c.getReplica(2, 0).store.lastIndex(), index)

	c.crash(2)
	restore()
	c.filter = nil
	c.start(1)
	c.write(0, 1)
	require.Nil(t, *response)
}

// Nodes 2 and 3 are a majority before the promotion, which only nodes 1 and 4 have applied. If they
// elect node 2 and node 3 forgets its vote, nodes 1, 3 and 4 elect another leader in the same term.
func TestElectionNeedsAMajorityOfAnUnappliedConfiguration(t *testing.T) {
	c, leader, index := startPromotion(t)
	isWithLeader := func(id uint64) bool { return id == 1 || keyspace.GetNodeID(id) == 4 }
	c.filter = func(message *wire.RaftMessage) bool { return message.Commit < index || isWithLeader(message.To) }
	c.waitUntil(time.Second, func() bool { return leader.applied.AppliedIndex == index })
	c.Advance(10 * time.Millisecond)
	restores := map[uint32]func(){2: c.copyDisk(2), 3: c.copyDisk(3)}
	c.filter = func(message *wire.RaftMessage) bool { return isWithLeader(message.From) == isWithLeader(message.To) }
	candidateID, voterID := uint32(2), uint32(3)
	if c.advanceUntil(5*time.Second, func() bool { return c.findLeader(0) > 1 }) && c.findLeader(0) == 3 {
		candidateID, voterID = 3, 2
	}
	c.call(candidateID, c.makeWrite(0, 0))
	c.Advance(10 * time.Millisecond)

	c.getNode(candidateID).isIsolated = true
	restores[voterID]()
	c.start(voterID)
	c.Advance(3 * time.Second)
	c.filter = nil
	c.write(0, 1)
	c.getNode(candidateID).isIsolated = false
	c.waitUntilConverged()
}

func TestLearnerHelpsToElectALeaderDuringItsPromotion(t *testing.T) {
	c, leader, index := startPromotion(t)
	c.filter = func(message *wire.RaftMessage) bool { return message.Commit < index }
	c.waitUntil(time.Second, func() bool { return leader.applied.AppliedIndex == index })
	c.Advance(10 * time.Millisecond)
	c.crash(1)
	c.filter = nil
	require.Len(t, c.getReplica(2, 0).listNextVoters(), 4)
	require.Len(t, c.getReplica(2, 0).applied.Voters, 3)
	c.write(0, 1)
}

// commitReplaceableEntry lets node 2 inherit the promotion, and commit its first entry with node 3, a majority
// of the old voters. restore returns node 3 to a disk without that entry.
func commitReplaceableEntry(t *testing.T) (c *testCluster, successor *replica, restore func()) {
	c, leader, index := startPromotion(t)
	c.filter = func(message *wire.RaftMessage) bool { return message.Commit < index || involvesNode(message, 4) }
	c.waitUntil(time.Second, func() bool { return leader.applied.AppliedIndex == index })
	c.Advance(10 * time.Millisecond)
	restore, successor = c.copyDisk(3), c.getReplica(2, 0)
	c.filter = func(message *wire.RaftMessage) bool {
		return !involvesNode(message, 1) && (!involvesNode(message, 4) || !isFromLeader(message))
	}
	c.Advance(time.Millisecond)
	c.getReplica(3, 0).forgetLeader()
	c.getReplica(4, 0).forgetLeader()
	successor.campaign()
	c.waitUntil(time.Second, successor.isServing)
	return c, successor, restore
}

// Node 3 forgets the first entry of node 2, and nodes 1, 3 and 4 commit another at its index.
func TestReplicaWithAReplacedCommittedEntryIsRebuilt(t *testing.T) {
	c, successor, restore := commitReplaceableEntry(t)
	index := successor.store.lastIndex() - 1
	c.getNode(2).isIsolated = true
	restore()
	c.start(3)
	c.filter = nil
	c.waitUntil(time.Minute, func() bool { return c.getReplica(4, 0).store.commit > index })
	c.write(0, 1)
	require.NotEqual(t, successor.store.termAt(index+1), c.getReplica(4, 0).store.termAt(index+1))
	c.getNode(2).isIsolated = false
	c.waitUntilConverged()
}

// Only the learner keeps the first entry of a leader that inherited its promotion. It cannot campaign,
// and the restarted node 1 needs its vote for the next configuration.
func TestLearnerWithTheLongestLogDoesNotBlockAnElection(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, []uint32{1, 2})
	c.write(0, 10)
	c.setPlacement(0, 1, 2, 3)
	leader := c.getReplica(1, 0)
	c.waitUntil(time.Minute, func() bool { return len(leader.applied.Learners) == 1 })
	index := leader.store.lastIndex() + 1
	c.filter = func(message *wire.RaftMessage) bool {
		return message.Type != wire.RaftMessageType_RAFT_APPEND_RESPONSE || message.From != 2 || message.Index < index
	}
	c.waitUntil(time.Second, func() bool { return leader.store.lastIndex() == index })
	c.Advance(10 * time.Millisecond)
	restore := c.copyDisk(1)
	c.crash(1)
	c.filter = func(message *wire.RaftMessage) bool {
		return message.Type != wire.RaftMessageType_RAFT_APPEND || message.To != 2
	}
	c.start(1)
	c.waitUntil(time.Minute, func() bool { return c.getReplica(3, 0).store.lastIndex() > index })
	restore()
	c.filter = nil
	c.start(1)
	c.waitUntilConverged()
	require.Len(t, c.histories[0], 10)
}
