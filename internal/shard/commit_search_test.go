package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/txnstate"
	"github.com/primakv/primakv/internal/wire"
)

func newBelowHorizonResponse() *wire.Response {
	return &wire.Response{Body: &wire.Response_Status{Status: &wire.TxnStatus{State: wire.TxnState_NONE, IsBelowHorizon: true}}}
}

// abortAfterForcedElection aborts a transaction that has no record and is below the other shard's horizon.
func (h *harness) abortAfterForcedElection(abort *wire.AbortRequest) *wire.Response {
	h.runScriptLine("change-leader term=16777217")
	abort.StartTs, abort.Primary = 10, []byte(localTag+"primary")
	recorder := new(responseRecorder)
	h.leader.HandleCall(rpc.Call{Request: &wire.Request{Id: 1, Body: &wire.Request_Abort{Abort: abort}}, Responder: recorder})
	for _, respond := range h.primaryCalls {
		respond(newBelowHorizonResponse())
	}
	h.replicate()
	require.NotNil(h.t, recorder.response)
	return recorder.response
}

func TestAbortWithAllParticipantsIgnoresTheHorizonOfOtherShards(t *testing.T) {
	h := newHarness(t)
	response := h.abortAfterForcedElection(&wire.AbortRequest{Participants: []uint32{h.leader.config.Group}, HasAllParticipants: true})
	require.Empty(t, response.Error.GetMessage())
	require.Equal(t, wire.TxnState_ABORTED, response.GetStatus().GetState())

	response = newHarness(t).abortAfterForcedElection(&wire.AbortRequest{Participants: []uint32{1, 2}, HasAllParticipants: true})
	require.Equal(t, wire.ErrorCode_NOT_PREPARED, response.Error.GetCode())
}

func TestCommitSearchIgnoresTheHorizonOfShardsThatARecordOmits(t *testing.T) {
	for expected, listedShards := range map[bool][]keyspace.GroupID{false: {3}, true: {3, 4}} {
		h := newHarness(t)
		h.leader.config.ShardCount = 4
		id := txnstate.ID{StartTS: 10, Primary: []byte{0}}
		for keyspace.LocateKey(id.Primary, 4) != h.leader.config.Group {
			id.Primary[0]++
		}
		var results []commitEvidence
		h.leader.leader.searchCommit(id, nil, false, func(evidence commitEvidence) { results = append(results, evidence) })
		require.Len(t, h.primaryCalls, 3)
		h.primaryCalls[0](newBelowHorizonResponse())
		h.primaryCalls[1](&wire.Response{Body: &wire.Response_Status{Status: &wire.TxnStatus{
			State: wire.TxnState_PREPARED, Participants: append(listedShards, h.leader.config.Group),
		}}})
		h.primaryCalls[2](newBelowHorizonResponse())
		require.Equal(t, []commitEvidence{{mayBeCommitted: expected}}, results, "listed shards %v", listedShards)
	}
}

func TestStatusAfterForcedElectionIsPendingOnlyIfAnAbortCanDecide(t *testing.T) {
	newStatus := func(status *wire.TxnStatus) *wire.Response {
		return &wire.Response{Body: &wire.Response_Status{Status: status}}
	}
	for name, test := range map[string]struct {
		secondaryResponse *wire.Response
		expectedCode      wire.ErrorCode
	}{
		"no record":     {newStatus(new(wire.TxnStatus)), 0},
		"prepared":      {newStatus(&wire.TxnStatus{State: wire.TxnState_PREPARED}), 0},
		"committed":     {newStatus(&wire.TxnStatus{State: wire.TxnState_COMMITTED, CommitTs: 11}), wire.ErrorCode_NOT_PREPARED},
		"below horizon": {newBelowHorizonResponse(), wire.ErrorCode_NOT_PREPARED},
		"unavailable":   {&wire.Response{Error: &wire.Error{Code: wire.ErrorCode_UNAVAILABLE}}, wire.ErrorCode_UNAVAILABLE},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.runScriptLine("change-leader term=16777217")
			recorder := new(responseRecorder)
			query := &wire.GetStatusRequest{StartTs: 10, Primary: []byte(localTag + "primary"), DetectsLostOutcome: true}
			h.leader.HandleCall(rpc.Call{Request: &wire.Request{Id: 1, Body: &wire.Request_GetStatus{GetStatus: query}}, Responder: recorder})
			h.replicate()
			for _, respond := range h.primaryCalls {
				respond(test.secondaryResponse)
			}
			h.replicate()
			require.NotNil(t, recorder.response)
			require.Equal(t, test.expectedCode, recorder.response.Error.GetCode())
			require.Equal(t, wire.TxnState_NONE, h.leader.getRecord(10).State)
		})
	}
}
