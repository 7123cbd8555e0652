package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/proof"
	"github.com/primakv/primakv/internal/txnstate"
	"github.com/primakv/primakv/internal/wire"
)

func (c *outcomeCluster) isVisibleOnShard3(ts keyspace.Timestamp) bool {
	body := &wire.Request_Read{Read: &wire.ReadRequest{Ts: ts, Keys: [][]byte{c.findKey(3)}}}
	response := c.callLeader(&wire.Request{Group: 3, Body: body})
	require.Nil(c.t, response.Error)
	return response.GetRead().Values[0].Found
}

// commitPrimary sends a Commit with a valid proof for each of participants, whether or not it has locks.
func (c *outcomeCluster) commitPrimary(id coordinator.TxnID, participants ...keyspace.GroupID) *wire.TxnStatus {
	commit := &wire.CommitRequest{StartTs: id.StartTS, Primary: id.Primary, CommitTs: c.getTimestamp(), Participants: participants}
	for _, shard := range participants {
		secret := c.signer.DerivePrewriteSecret(id.StartTS, txnstate.ID{Primary: id.Primary}.HashPrimary(), shard)
		commit.PrewriteProofs = proof.SignPrewrite(secret, commit.CommitTs).AppendTo(commit.PrewriteProofs)
	}
	status := c.callLeader(&wire.Request{Group: 1, Body: &wire.Request_Commit{Commit: commit}}).GetStatus()
	require.Equal(c.t, wire.TxnState_COMMITTED, status.GetState())
	return status
}

func (c *outcomeCluster) createPrewrite(shard keyspace.GroupID) *wire.PrewriteRequest {
	return &wire.PrewriteRequest{Mutations: []*wire.Mutation{{Key: c.findKey(shard), Value: []byte("first")}}}
}

func isCommitSearch(request *wire.Request) bool { return request.GetInspectLock().GetIsCommitSearch() }

// Shard 1 has lost the commit and shard 3 its lock. The gateway's repetition arrives before shard 1 has found the commit on shard 2.
func TestRepeatedPrewriteOfALostLockChangesNoSnapshot(t *testing.T) {
	c := startOutcomeCluster(t)
	id := c.createTxnID()
	require.Nil(t, c.prewriteValue(1, id.StartTS, "first", 1, 2, 3))
	c.commitOnShard2(id, 1, 2, 3)
	c.dropsRequest = isCommitSearch
	c.forceElections()
	readTS := c.getTimestamp()
	require.False(t, c.isVisibleOnShard3(readTS))

	prewrite := c.createPrewrite(3)
	prewrite.StartTs, prewrite.Primary, prewrite.Participants = id.StartTS, id.Primary, []keyspace.GroupID{1, 2, 3}
	prewrite.TtlMs, prewrite.IsRepeatable = 60_000, true
	c.callLeader(&wire.Request{Group: 3, Body: &wire.Request_Prewrite{Prewrite: prewrite}})
	c.dropsRequest = nil
	c.scheduler.Advance(3 * time.Second)
	require.Equal(t, wire.TxnState_COMMITTED, c.inspectLock(1, id).GetState())
	require.False(t, c.isVisibleOnShard3(readTS), "the second read of the snapshot")
}

func (c *outcomeCluster) delegateCommit(id coordinator.TxnID) *wire.DelegateCommitResponse {
	body := &wire.DelegateCommitRequest{
		StartTs: id.StartTS, Primary: id.Primary, Participants: []keyspace.GroupID{1, 3}, TimeoutMs: 10_000,
		Prewrites: []*wire.PrewriteRequest{c.createPrewrite(1), c.createPrewrite(3)},
	}
	encoded, err := (&wire.Request{Group: 1, Body: &wire.Request_DelegateCommit{DelegateCommit: body}}).MarshalVT()
	require.NoError(c.t, err)
	response := c.callLeader(&wire.Request{Group: 1, Body: &wire.Request_Forward{Forward: &wire.ForwardRequest{Request: encoded}}})
	require.Nil(c.t, response.Error)
	result := new(wire.Response)
	require.NoError(c.t, result.UnmarshalVT(response.GetForwarded()))
	return result.GetDelegateCommit()
}

// Shard 3 has lost its lock, and the Go client the response of the first delegate.
func TestResentDelegatedCommitOfALostLockChangesNoSnapshot(t *testing.T) {
	c := startOutcomeCluster(t)
	id := c.createTxnID()
	require.Nil(t, c.prewriteValue(1, id.StartTS, "first", 1, 3))
	c.commitPrimary(id, 1, 3)
	c.forceElections()
	readTS := c.getTimestamp()
	require.False(t, c.isVisibleOnShard3(readTS))

	require.Equal(t, wire.TxnState_COMMITTED, c.delegateCommit(id).GetState())
	c.scheduler.Advance(time.Second)
	require.False(t, c.isVisibleOnShard3(readTS), "the second read of the snapshot")
}

func TestFirstDelegatedCommitBelowTheRecoveryFenceCanBeRerun(t *testing.T) {
	c := startOutcomeCluster(t)
	id := c.createTxnID()
	c.forceElections()
	result := c.delegateCommit(id)
	require.Equal(t, wire.TxnState_ABORTED, result.GetState())
	require.Equal(t, wire.ErrorCode_CONFLICT, result.Cause.GetCode())
	require.Equal(t, wire.TxnState_COMMITTED, c.delegateCommit(c.createTxnID()).GetState())
}

// The repetition has chosen a later commit timestamp, at which a snapshot between the two would contain only the write on shard 2.
func TestRepeatedCommitKeepsTheTimestampOfALostCommit(t *testing.T) {
	c := startOutcomeCluster(t)
	id := c.createTxnID()
	require.Nil(t, c.prewriteValue(1, id.StartTS, "first", 1, 2))
	c.commitOnShard2(id, 1, 2)
	c.dropsRequest = isCommitSearch
	c.forceElections()
	c.dropsRequest = nil
	require.Equal(t, c.inspectLock(2, id).GetCommitTs(), c.commitPrimary(id, 1, 2).GetCommitTs())
}
