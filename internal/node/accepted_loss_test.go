package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/proof"
	"github.com/primakv/primakv/internal/wire"
)

func (c *cluster) newAbortRequest(startTS keyspace.Timestamp) *wire.Request {
	return &wire.Request{Group: 1, Body: &wire.Request_Abort{Abort: &wire.AbortRequest{StartTs: startTS, Primary: c.findKey(1)}}}
}

func (c *cluster) newCommitRequest(startTS, commitTS keyspace.Timestamp) *wire.Request {
	return &wire.Request{Group: 1, Body: &wire.Request_Commit{Commit: &wire.CommitRequest{StartTs: startTS, Primary: c.findKey(1), CommitTs: commitTS}}}
}

func (c *cluster) getTxnStatus(startTS keyspace.Timestamp) *wire.Response {
	return c.callLeader(&wire.Request{Group: 1, Body: &wire.Request_GetStatus{GetStatus: &wire.GetStatusRequest{StartTs: startTS, Primary: c.findKey(1)}}})
}

func (c *cluster) requireUnknownOutcome(startTS keyspace.Timestamp) {
	c.t.Helper()
	for _, response := range []*wire.Response{c.getTxnStatus(startTS), c.callLeader(c.newAbortRequest(startTS)), c.getTxnStatus(startTS)} {
		require.Equal(c.t, wire.ErrorCode_TXN_TOO_OLD, response.Error.GetCode(), "txn %d: %v", startTS, response)
	}
}

// prepareTxn locks a key on each of shards 1 and 2, and returns the request that commits them.
func (c *cluster) prepareTxn() *wire.Request {
	c.t.Helper()
	request := c.newCommitRequest(c.getTimestamp(), 0)
	commit := request.GetCommit()
	commit.PrewriteProofs = make([]byte, 2*proof.PrewriteProofSize)
	for index, shard := range []keyspace.GroupID{1, 2} {
		status := c.callLeader(&wire.Request{Group: shard, Body: &wire.Request_Prewrite{Prewrite: &wire.PrewriteRequest{
			StartTs: commit.StartTs, Primary: commit.Primary, Participants: []keyspace.GroupID{1, 2}, TtlMs: 60_000, Mutations: []*wire.Mutation{{Key: c.findKey(shard)}},
		}}}).GetStatus()
		require.Equal(c.t, wire.TxnState_PREPARED, status.GetState())
		proof.Prewrite{MinCommitTS: status.MinCommitTs, Code: status.PrewriteCode}.PutAt(commit.PrewriteProofs, index)
	}
	commit.CommitTs = c.getTimestamp()
	c.scheduler.Advance(2 * time.Second)
	return request
}

// loseAllNodesExcept accepts the loss of the other two of 3 nodes.
func (c *cluster) loseAllNodesExcept(survivor int) generation.Result {
	c.t.Helper()
	lost := []int{survivor%3 + 1, (survivor+1)%3 + 1}
	for _, number := range lost {
		c.stopNode(number)
	}
	c.restartNode(survivor)
	c.client = c.newClient()
	return c.recoverWithLoss(lost...)
}

func TestLostCommitHasAnUnknownOutcome(t *testing.T) {
	c := startCluster(t, 3, 1, Config{})
	abortedTS, unusedTS := c.getTimestamp(), c.getTimestamp()
	require.Nil(t, c.callLeader(c.newAbortRequest(abortedTS)).Error)
	c.getTimestamp()
	c.scheduler.Advance(20 * time.Second)
	c.stopNode(3)
	lostTS := c.getTimestamp()
	require.Nil(t, c.prewriteValue(1, lostTS, "lost", 1))
	c.loseAllNodesExcept(3)
	c.requireUnknownOutcome(lostTS)
	for _, startTS := range []keyspace.Timestamp{abortedTS, unusedTS} { // They precede the reported range.
		require.Equal(t, wire.TxnState_ABORTED, c.callLeader(c.newAbortRequest(startTS)).GetStatus().GetState())
	}
}

func TestLostCommitOfASurvivingLockHasAnUnknownOutcome(t *testing.T) {
	c := startCluster(t, 3, 2, Config{})
	commit := c.prepareTxn()
	c.stopNode(3)
	require.Nil(t, c.callLeader(commit).Error)
	c.loseAllNodesExcept(3)
	c.requireUnknownOutcome(commit.GetCommit().StartTs)
}

// A one-phase commit can be below a two-phase commit that precedes it in the log. Only its start timestamp bounds it.
func TestReportedRangeCoversTheStartOfALostCommit(t *testing.T) {
	c := startCluster(t, 3, 2, Config{})
	lostTS := c.getTimestamp()
	require.Nil(t, c.callLeader(&wire.Request{Group: 1, Body: &wire.Request_Prewrite{Prewrite: &wire.PrewriteRequest{
		StartTs: c.getTimestamp(), Primary: []byte("{" + string(c.findKey(1)) + "}other"), Participants: []keyspace.GroupID{1}, OnePhase: true, TtlMs: 60_000,
		Mutations: []*wire.Mutation{{Key: []byte("{" + string(c.findKey(1)) + "}other")}},
	}}}).Error)
	c.scheduler.Advance(time.Second)
	c.stopNode(3)
	require.Nil(t, c.prewriteValue(1, lostTS, "lost", 1))
	require.LessOrEqual(t, c.loseAllNodesExcept(3).Loss.Shards[0].LostAfterTs, lostTS)
}

// logWithoutQuorum leaves request in the log of shard 1's leader alone, and stops that node, whose number it returns.
func (c *cluster) logWithoutQuorum(request *wire.Request) int {
	leader := int(c.getStatus().Shards[0].LeaderNodeId)
	c.isPartitioned = func(first, _ string) bool { return first == getAddress(leader) }
	c.client.CallNode(getAddress(leader), request, time.Second, func(*wire.Response) {})
	c.scheduler.Advance(500 * time.Millisecond)
	c.stopNode(leader)
	c.isPartitioned = nil
	c.scheduler.Advance(5 * time.Second)
	return leader
}

func TestUnreplicatedAbortOfACommittedTxnHasAnUnknownOutcome(t *testing.T) {
	c := startCluster(t, 3, 2, Config{})
	commit := c.prepareTxn()
	startTS := commit.GetCommit().StartTs
	leader := c.logWithoutQuorum(c.newAbortRequest(startTS))
	require.Nil(t, c.callLeader(commit).Error)
	c.loseAllNodesExcept(leader)
	c.requireUnknownOutcome(startTS)
}

func TestUnreplicatedCommitOfAnAbortedTxnIsInTheReportedRange(t *testing.T) {
	for _, closesFirst := range []bool{false, true} {
		c := startCluster(t, 3, 1, Config{})
		startTS := c.getTimestamp()
		prewrite := &wire.PrewriteRequest{
			StartTs: startTS, Primary: c.findKey(1), Participants: []keyspace.GroupID{1}, TtlMs: 60_000,
			Mutations: []*wire.Mutation{{Key: c.findKey(1), Value: []byte("aborted")}},
		}
		response := c.callLeader(&wire.Request{Group: 1, Body: &wire.Request_Prewrite{Prewrite: prewrite}})
		c.getTimestamp()
		c.scheduler.Advance(20 * time.Second) // The safe point passes startTS.
		commit := c.newCommitRequest(startTS, response.GetStatus().MinCommitTs)
		leader := c.logWithoutQuorum(commit)
		require.Equal(t, wire.TxnState_ABORTED, c.callLeader(c.newAbortRequest(startTS)).GetStatus().GetState())
		lost := []int{leader%3 + 1, (leader+1)%3 + 1}
		for _, number := range lost {
			c.stopNode(number)
		}
		c.restartNode(leader)
		if closesFirst {
			_, err := c.finishRecovery(c.startRecovery(generation.Config{ClosesLossyShards: true}, lost...))
			require.ErrorAs(t, err, new(*generation.DataLossError))
		}
		loss := c.recoverWithLoss(lost...).Loss
		require.Equal(t, "aborted", c.readValue())
		require.Equal(t, startTS, loss.Shards[0].LostAfterTs)
	}
}

// Node 3 misses the first recovery and is then the only survivor.
func TestRecoveriesThatShareNoNodeShareNoTimestamp(t *testing.T) {
	for _, firstLosesMetadata := range []bool{false, true} {
		c := startCluster(t, 3, 1, Config{})
		c.stopNode(3)
		if firstLosesMetadata {
			c.loseAllNodesExcept(1)
		} else {
			require.NoError(t, c.tryRecover(3))
		}
		c.writeValue("lost")
		c.scheduler.Advance(time.Minute)
		lostTS := c.getTimestamp()
		require.Greater(t, c.loseAllNodesExcept(3).Loss.LastTs, lostTS)
		require.Greater(t, c.getTimestamp(), lostTS)
	}
}

func TestLossReportOutlastsTheMetadataGroup(t *testing.T) {
	for _, isAcknowledged := range []bool{false, true} {
		c := startCluster(t, 9, 1, Config{})
		first, second, _ := c.listShardMembers()
		c.stopNode(first)
		c.stopNode(second)
		c.recoverWithLoss(first, second)
		c.scheduler.Advance(time.Minute)
		status := c.waitUntilReady()
		require.Len(t, status.Losses, 1)
		if isAcknowledged {
			update := &wire.RecoveryUpdate{Generation: status.Generation, Change: &wire.RecoveryUpdate_Acknowledge{Acknowledge: true}}
			require.Nil(t, c.callLeader(newAdminRequest(&wire.AdminRequest{Body: &wire.AdminRequest_UpdateRecovery{UpdateRecovery: update}})).Error)
			c.scheduler.Advance(5 * time.Second)
		}
		var holders []int
		for _, nodeID := range status.Metadata.NodeIds {
			holders = append(holders, int(nodeID))
			c.stopNode(int(nodeID))
		}
		c.recoverWithLoss(holders...)
		var generations []uint64
		for _, loss := range c.waitUntilReady().Losses {
			if generations = append(generations, loss.Generation); loss.Generation == status.Generation {
				require.Equal(t, status.Losses[0].String(), loss.String())
			}
		}
		if isAcknowledged {
			require.NotContains(t, generations, status.Generation)
		} else {
			require.Contains(t, generations, status.Generation)
		}
	}
}

func TestLostRegistrationKeepsItsNodeID(t *testing.T) {
	c := startCluster(t, 3, 1, Config{})
	c.stopNode(3)
	c.startEmptyNode(4, 1)
	c.waitUntilMember(4, c.getNode(1).ClusterID())
	lostID := c.stopNode(4).identity.record.NodeId
	c.loseAllNodesExcept(3)
	c.startEmptyNode(5, 3)
	c.waitUntilMember(5, c.getNode(3).ClusterID())
	require.Greater(t, c.getNode(5).identity.record.NodeId, lostID)
}

func TestRemovedNodeKeepsItsIdentityAfterRecover(t *testing.T) {
	c := startCluster(t, 5, 1, Config{})
	c.removeNode(5)
	c.scheduler.Advance(10 * time.Second)
	c.stopNode(4)
	require.NoError(t, c.tryRecover(4))
	for range 2 {
		c.requireRetirement(5)
		c.restartNode(5)
	}
	c.scheduler.Advance(10 * time.Second)
	require.Len(t, c.getStatus().Nodes, 3)
}

// Shard 1 loses the whole transaction, so only the record of shard 2 identifies it, long after the horizon has passed it.
func TestPartialTxnIsListedAfterALongLag(t *testing.T) {
	c := startCluster(t, 11, 2, Config{})
	groups := c.getNode(1).ClusterMap().Groups
	members := slices.Clone(groups[1].NodeIds)
	index := slices.IndexFunc(members, func(nodeID uint32) bool { return slices.Contains(groups[2].NodeIds, nodeID) })
	survivor := int(members[max(index, 0)])
	members = slices.DeleteFunc(members, func(nodeID uint32) bool { return int(nodeID) == survivor })
	c.stopNode(survivor)
	c.scheduler.Advance(5 * time.Second)
	commit := c.prepareTxn()
	require.Nil(t, c.callLeader(commit).Error)
	startTS, commitTS := commit.GetCommit().StartTs, commit.GetCommit().CommitTs
	finalize := &wire.FinalizeRequest{StartTs: startTS, Primary: c.findKey(1), State: wire.TxnState_COMMITTED, CommitTs: commitTS}
	require.Nil(t, c.callLeader(&wire.Request{Group: 2, Body: &wire.Request_Finalize{Finalize: finalize}}).Error)
	c.getTimestamp()
	c.waitForStatus(func(status *wire.ClusterStatus) bool { return status.Watermarks.Horizon > startTS })
	c.scheduler.Advance(5 * time.Second)
	for _, nodeID := range members {
		c.stopNode(int(nodeID))
	}
	c.restartNode(survivor)
	loss := c.recoverWithLoss(int(members[0]), int(members[1])).Loss
	require.Len(t, loss.PartialTxns, 1)
	require.Equal(t, commitTS, loss.PartialTxns[0].CommitTs)
	require.False(t, loss.IsIncomplete)
}

func TestRepetitionOfALostCommitHasAnUnknownOutcome(t *testing.T) {
	c := startSettlementCluster(t)
	var lost *coordinator.Txn
	c.loseEntries(1, func() {
		lost = c.beginTxn()
		c.putKeys(lost, 1)
		require.NoError(t, c.awaitResult(func(done func(error)) { lost.Commit(done) }))
	})
	c.runRecovery()
	require.ErrorIs(t, c.commitResumed(lost.ID(), 1), coordinator.ErrOutcomeUnknown)
}
