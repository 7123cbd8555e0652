package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// requestRecorder keeps the requests that the shard of harness sends.
type requestRecorder struct {
	*harness
	requests []*wire.Request
}

func (r *requestRecorder) Call(request *wire.Request, timeout time.Duration, done func(*wire.Response)) {
	r.requests = append(r.requests, request)
	r.harness.Call(request, timeout, done)
}

func (h *harness) recordRequests() *requestRecorder {
	recorder := &requestRecorder{harness: h}
	h.leader.config.Caller = recorder
	return recorder
}

// sendRequest returns the recorder of the response, which may arrive later.
func (h *harness) sendRequest(request *wire.Request) *responseRecorder {
	recorder := new(responseRecorder)
	request.Id = 1 << 20
	h.leader.HandleCall(rpc.Call{Request: request, Responder: recorder})
	h.replicate()
	return recorder
}

// newSearchRequest returns the InspectLock that a recovered primary sends before it aborts txn 10, addressed to a secondary.
func newSearchRequest(t *testing.T) *wire.Request {
	primary := newHarness(t)
	primary.runScriptLine("change-leader term=16777217")
	recorder := primary.recordRequests()
	primary.runScriptLine("abort txn=10")
	require.Len(t, recorder.requests, 1)
	recorder.requests[0].GetInspectLock().Primary = []byte(remoteTag)
	return recorder.requests[0]
}

// The primary's shard has lost its commit, and aborts the transaction because this shard has answered PREPARED.
func TestFinalizeFromBeforeARecoveryDoesNotCommitASearchedLock(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		h := newHarness(t)
		h.runScriptLine("prewrite txn=10 put=(a:1) secondary ttl=60000")
		require.Equal(t, wire.TxnState_PREPARED, h.sendRequest(newSearchRequest(t)).response.GetStatus().GetState())
		if changesLeader {
			h.runScriptLine("change-leader")
		}
		recorder := h.recordRequests()
		require.Equal(t, "to primary: status 10", h.runScriptLine("finalize txn=10 at=30"), "changesLeader=%v", changesLeader)
		require.True(t, recorder.requests[0].GetGetStatus().NeedsCurrentLeader)
		require.Equal(t, "finalize 10: error INVALID_REQUEST", h.runScriptLine("primary-replies"))
		require.Equal(t, "finalize 10: aborted", h.runScriptLine("finalize txn=10"))
	}
}

// The primary's former leader has answered COMMITTED, and that response arrives after the search.
func TestStatusFromBeforeARecoveryDoesNotCommitASearchedLock(t *testing.T) {
	for name, lines := range map[string][]string{
		"resolution":                    {"sleep ms=520"},
		"confirmation":                  {"finalize txn=10 at=30 no-proof"},
		"confirmation below some fence": {"fence at=25 recovery", "finalize txn=10 at=30 no-proof"},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.runScriptLine("prewrite txn=10 put=(a:1) secondary ttl=60000")
			for _, line := range lines {
				h.runScriptLine(line)
			}
			require.Len(t, h.primaryCalls, 1)
			require.Equal(t, wire.TxnState_PREPARED, h.sendRequest(newSearchRequest(t)).response.GetStatus().GetState())
			require.Equal(t, "to primary: status 10", h.runScriptLine("primary-replies at=30"))
			h.runScriptLine("primary-replies")
			require.Equal(t, "finalize 10: aborted", h.runScriptLine("finalize txn=10"))
		})
	}
}

func TestSearchedLockCommitsOnceThePrimaryConfirmsIt(t *testing.T) {
	h := newHarness(t)
	h.runScriptLine("prewrite txn=10 put=(a:1) secondary ttl=60000")
	h.sendRequest(newSearchRequest(t))
	h.runScriptLine("sleep ms=520")
	require.Equal(t, "to primary: status 10", h.runScriptLine("primary-replies at=30"))
	h.runScriptLine("primary-replies at=30")
	require.Equal(t, "read 40: 1", h.runScriptLine("read txn=40 keys=(a)"))
}

func TestDeposedPrimaryDoesNotConfirmACommit(t *testing.T) {
	h := newHarness(t)
	h.runScriptLine("prewrite txn=10 put=(a:1)")
	h.runScriptLine("commit txn=10 at=30")
	h.runScriptLine("pause")
	body := &wire.GetStatusRequest{StartTs: 10, Primary: []byte(localTag), NeedsCurrentLeader: true}
	recorder := h.sendRequest(&wire.Request{Body: &wire.Request_GetStatus{GetStatus: body}})
	require.Nil(t, recorder.response, "answer without a quorum")
	h.runScriptLine("resume")
	require.Equal(t, wire.TxnState_COMMITTED, recorder.response.GetStatus().GetState())
}

// A Finalize without a reply stays queued until the next entry, while readers already see its writes.
func TestInspectLockReportsTheCommitOfAReleasedLock(t *testing.T) {
	h := newHarness(t)
	h.runScriptLine("prewrite txn=10 put=(a:1) secondary ttl=60000")
	h.runScriptLine("finalize txn=10 at=30 no-reply")
	require.NotNil(t, h.leader.locks.getTxn(10).release)
	require.Equal(t, "inspect 10: committed at=30", h.runScriptLine("inspect txn=10 secondary"))
}
