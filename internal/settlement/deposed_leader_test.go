package settlement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/proof"
	"github.com/primakv/primakv/internal/wire"
)

// The primary's shard restarts from a deposed leader's log, whose decision is the opposite of the quorum's. Both shards
// have later commits, so neither a lock nor their highest commit timestamps reveal the transaction.
func TestDecisionOfADeposedLeaderIsReportedAgainstItsShard(t *testing.T) {
	for _, isAborted := range []bool{true, false} {
		c := newCluster(t, 1, 2)
		txn := &testTxn{startTS: c.takeTimestamp(0)}
		primary := c.findKey(txn, 1)
		proofs := make([]byte, 2*proof.PrewriteProofSize)
		for index, shard := range []keyspace.GroupID{1, 2} {
			status := c.callAndWait(&wire.Request{Group: shard, Body: &wire.Request_Prewrite{Prewrite: &wire.PrewriteRequest{
				StartTs: txn.startTS, Primary: primary, Participants: []keyspace.GroupID{1, 2}, TtlMs: 600_000, Mutations: []*wire.Mutation{{Key: c.findKey(txn, shard)}},
			}}}).GetStatus()
			proof.Prewrite{MinCommitTS: status.MinCommitTs, Code: status.PrewriteCode}.PutAt(proofs, index)
		}
		commitTS := c.takeTimestamp(0)
		decide := func(isAbort bool) *wire.FinalizeRequest {
			request := &wire.Request{Group: 1, Body: &wire.Request_Commit{Commit: &wire.CommitRequest{StartTs: txn.startTS, Primary: primary, CommitTs: commitTS, PrewriteProofs: proofs}}}
			if isAbort {
				request.Body = &wire.Request_Abort{Abort: &wire.AbortRequest{StartTs: txn.startTS, Primary: primary}}
			}
			status := c.callAndWait(request).GetStatus()
			require.NotNil(t, status)
			return &wire.FinalizeRequest{StartTs: txn.startTS, Primary: primary, State: status.State, CommitTs: status.CommitTs, DecisionProof: status.DecisionProof}
		}
		restartPrimary := func(log [][]byte) {
			c.replicas[0].isStopped = true
			c.replicas[0].StopLeading()
			c.startReplica(0, log)
		}
		committedLog := slices.Clone(c.replicas[0].log)
		decide(!isAborted)
		deposedLog := c.replicas[0].log
		restartPrimary(committedLog)
		require.Nil(t, c.callAndWait(&wire.Request{Group: 2, Body: &wire.Request_Finalize{Finalize: decide(isAborted)}}).Error)
		restartPrimary(deposedLog)
		later := c.startTxn(2)
		c.waitUntil(func() bool { return later.isAcknowledged })
		c.loop.Advance(time.Second)

		c.lossyShards, c.committedFloors = []keyspace.GroupID{1}, []keyspace.Timestamp{txn.startTS, txn.startTS}
		isDone := c.runSettlement(c.beginGeneration(nil), nil, func(report *wire.AuditReport) []keyspace.GroupID {
			require.Equal(t, []keyspace.GroupID{1}, report.StaleShards)
			require.Len(t, report.PartialTxns, 1)
			expected := &wire.PartialTxn{StartTs: txn.startTS, Participants: []keyspace.GroupID{1, 2}, CommitTs: commitTS, LostShards: []keyspace.GroupID{1}}
			if isAborted {
				expected.CommitTs, expected.LostShards, expected.IsAborted = 0, []keyspace.GroupID{2}, true
			}
			require.Equal(t, expected, report.PartialTxns[0])
			return nil
		})
		c.waitUntil(func() bool { return *isDone })
	}
}
