package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/proof"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// callLeader returns nil if the leader has not answered request.
func (h *harness) callLeader(request *wire.Request) *wire.Response {
	recorder := new(responseRecorder)
	request.Id = 1
	h.leader.HandleCall(rpc.Call{Request: request, Responder: recorder})
	h.loop.Advance(0)
	h.replicate()
	return recorder.response
}

func newPrewriteRequest(startTS keyspace.Timestamp, primary []byte) *wire.Request {
	return &wire.Request{Body: &wire.Request_Prewrite{Prewrite: &wire.PrewriteRequest{
		StartTs: startTS, Primary: primary, Participants: []uint32{1, 2}, Mutations: []*wire.Mutation{{Key: []byte(localTag + "key")}}, Digest: 7, TtlMs: 60_000,
	}}}
}

func TestEveryTimestampWithoutAProofIsCheckedByTheOracle(t *testing.T) {
	const futureTS = 4 * keyspace.TimestampStep
	key := []byte(localTag)
	for name, request := range map[string]*wire.Request{
		"read":       {Body: &wire.Request_Read{Read: &wire.ReadRequest{Ts: futureTS, Keys: [][]byte{key}}}},
		"early read": {Body: &wire.Request_Read{Read: &wire.ReadRequest{SinceTs: futureTS, Keys: [][]byte{key}}}},
		"scan":       {Body: &wire.Request_Scan{Scan: &wire.ScanRequest{Ts: futureTS, Range: &wire.KeyRange{Start: key}, Limit: 1}}},
		"prewrite":   newPrewriteRequest(futureTS, key),
		"validate":   {Body: &wire.Request_Validate{Validate: &wire.ValidateRequest{StartTs: 1, CommitTs: futureTS}}},
		"commit":     {Body: &wire.Request_Commit{Commit: &wire.CommitRequest{StartTs: 1, Primary: key, CommitTs: futureTS}}},
		"fence":      {Body: &wire.Request_Fence{Fence: &wire.FenceRequest{Ts: futureTS}}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.leader.config.Signer = new(proof.Signer)
			h.sendLabelled(name, request)
			require.Len(t, h.oracleCalls, 1)
			h.output = nil
			h.oracleCalls[0](futureTS-keyspace.TimestampStep, nil)
			require.Equal(t, []string{name + ": error INVALID_REQUEST"}, h.output)
		})
	}
}

func TestPrewriteResponseProvesOnlyItsBound(t *testing.T) {
	const readTS = 4 * keyspace.TimestampStep
	h, primary := newHarness(t), []byte(remoteTag)
	require.Nil(t, h.callLeader(&wire.Request{Body: &wire.Request_Read{Read: &wire.ReadRequest{Ts: readTS, Keys: [][]byte{[]byte(localTag)}}}}).Error)
	request := newPrewriteRequest(10, primary)
	request.GetPrewrite().ProofSecret = 1 // A sender cannot choose it.
	response := h.callLeader(request)
	require.Equal(t, h.signer.AppendTimestampProof(nil, readTS), response.TimestampProof)
	status := response.GetStatus()
	require.Equal(t, h.signPrewrite(10, primary, h.leader.config.Group, readTS+1), proof.Prewrite{MinCommitTS: status.MinCommitTs, Code: status.PrewriteCode})
}

func TestLaterLeaderVerifiesThePrewriteProofOfANodeWithoutAKey(t *testing.T) {
	h, primary := newHarness(t), []byte(remoteTag)
	h.leader.config.Signer = new(proof.Signer)
	status := h.callLeader(newPrewriteRequest(10, primary)).GetStatus()
	h.changeLeader()
	txn := h.leader.locks.GetTxn(10)
	require.Equal(t, status.MinCommitTs, getCommitBound(txn, proof.Prewrite{MinCommitTS: status.MinCommitTs, Code: status.PrewriteCode}))
	require.Greater(t, getCommitBound(txn, proof.SignPrewrite(0, status.MinCommitTs)), maxTimestamp)
}

func TestLockOfAnEarlierVersionCommitsWithoutAProof(t *testing.T) {
	h, primary := newHarness(t), []byte(localTag)
	h.leader.leader.propose(&wire.ShardCommand{Prewrite: newPrewriteRequest(10, primary).GetPrewrite()}, newInternalRequest(newPrewriteRequest(10, primary)))
	h.replicate()
	h.changeLeader()
	h.oracleCalls[0](2*leaseSpan, nil)
	h.sendLabelled("commit", &wire.Request{Body: &wire.Request_Commit{Commit: &wire.CommitRequest{StartTs: 10, Primary: primary, CommitTs: 11}}})
	h.primaryCalls[0](&wire.Response{Body: &wire.Response_Status{Status: &wire.TxnStatus{State: wire.TxnState_PREPARED, MinCommitTs: 11}}})
	h.replicate()
	require.Contains(t, h.output, "commit: committed at=11")
}

func TestOnlyADecidedPrimaryRecordHasADecisionProof(t *testing.T) {
	h := newHarness(t)
	inspect := func(startTS keyspace.Timestamp, primary []byte) *wire.TxnStatus {
		return h.callLeader(&wire.Request{Body: &wire.Request_InspectLock{InspectLock: &wire.InspectLockRequest{StartTs: startTS, Primary: primary}}}).GetStatus()
	}
	local, remote := []byte(localTag), []byte(remoteTag)
	require.Zero(t, inspect(10, local).DecisionProof)
	prewritten := h.callLeader(newPrewriteRequest(10, local)).GetStatus()
	require.Zero(t, prewritten.DecisionProof)
	require.Zero(t, inspect(10, local).DecisionProof)

	h.leader.SetWatermarks(nil)
	commit := &wire.CommitRequest{StartTs: 10, Primary: local, CommitTs: 11}
	for _, shard := range []keyspace.GroupID{1, 2} {
		commit.PrewriteProofs = h.signPrewrite(10, local, shard, 11).AppendTo(commit.PrewriteProofs)
	}
	expected := h.signer.SignDecision(describeFinalize(&wire.FinalizeRequest{StartTs: 10, Primary: local, CommitTs: 11}, []uint32{1, 2}))
	require.Equal(t, expected, h.callLeader(&wire.Request{Body: &wire.Request_Commit{Commit: commit}}).GetStatus().GetDecisionProof())
	require.Equal(t, expected, h.callLeader(newPrewriteRequest(10, local)).GetStatus().GetDecisionProof())
	require.Equal(t, expected, inspect(10, local).DecisionProof)

	finalize := &wire.FinalizeRequest{StartTs: 20, Primary: remote, State: wire.TxnState_ABORTED}
	finalize.DecisionProof = h.signer.SignDecision(describeFinalize(finalize, nil))
	aborted := h.callLeader(&wire.Request{Body: &wire.Request_Finalize{Finalize: finalize}}).GetStatus()
	require.Equal(t, wire.TxnState_ABORTED, aborted.GetState())
	require.Zero(t, aborted.DecisionProof)
}
