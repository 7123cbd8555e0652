package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

const entryKey = localTag + "entry"

// pendingScan implements rpc.Responder.
type pendingScan struct{ response *wire.Response }

func (s *pendingScan) Respond(response *wire.Response) {
	if response.Error.GetCode() != wire.ErrorCode_QUEUED {
		s.response = response.CloneVT()
	}
}

func (h *harness) startSkipLockedScan(ts keyspace.Timestamp) *pendingScan {
	scan := new(pendingScan)
	body := &wire.ScanRequest{
		Ts: ts, SinceTs: 1, Owner: 1, Limit: 1, SkipLocked: true, Range: &wire.KeyRange{Start: []byte(localTag), End: keyspace.PrefixEnd([]byte(localTag))},
	}
	h.leader.HandleCall(rpc.Call{Request: &wire.Request{Id: 1, Body: &wire.Request_Scan{Scan: body}}, Responder: scan})
	h.replicate()
	return scan
}

// lockEntry prewrites entryKey for a transaction whose primary is on the other shard.
func (h *harness) lockEntry(startTS keyspace.Timestamp, operation wire.Operation) {
	h.prewriteKey(startTS, remoteTag, operation, entryKey)
}

// newHarnessWithLockedEntry returns a harness whose stored entry is locked for deletion.
func newHarnessWithLockedEntry(t *testing.T) *harness {
	h := newHarness(t)
	h.lockEntry(10, wire.Operation_PUT)
	h.finalizeEntry(10, 11)
	h.loop.Advance(sweepInterval)
	h.replicate()
	h.lockEntry(20, wire.Operation_DELETE)
	return h
}

func (h *harness) finalizeEntry(startTS, commitTS keyspace.Timestamp) {
	finalize := &wire.FinalizeRequest{StartTs: startTS, Primary: []byte(remoteTag), State: wire.TxnState_COMMITTED, CommitTs: commitTS}
	finalize.DecisionProof = h.signer.SignDecision(describeFinalize(finalize, []uint32{1, 2}))
	h.leader.HandleCall(rpc.Call{Request: &wire.Request{Body: &wire.Request_Finalize{Finalize: finalize}}})
	h.replicate()
}

// waitForStatusQuery returns the callback of the leader's next query to a primary, which must precede the periodic one.
func (h *harness) waitForStatusQuery() func(state wire.TxnState, commitTS keyspace.Timestamp) {
	h.loop.Advance(50 * time.Millisecond)
	require.Len(h.t, h.primaryCalls, 1)
	done := h.primaryCalls[0]
	h.primaryCalls = nil
	return func(state wire.TxnState, commitTS keyspace.Timestamp) {
		done(&wire.Response{Body: &wire.Response_Status{Status: &wire.TxnStatus{State: state, CommitTs: commitTS, Participants: []uint32{1, 2}}}})
		h.replicate()
	}
}

func (s *pendingScan) requirePage(t *testing.T, entryCount int, hasUnresolvedLock bool) {
	t.Helper()
	require.NotNil(t, s.response.GetScan(), "response: %v", s.response)
	require.Len(t, s.response.GetScan().Entries, entryCount)
	require.Equal(t, hasUnresolvedLock, s.response.GetScan().HasUnresolvedLock)
}

func TestEmptyScanWaitsForTheFinalizeOfAPut(t *testing.T) {
	h := newHarness(t)
	h.lockEntry(10, wire.Operation_PUT)
	early := h.startSkipLockedScan(0)
	require.Nil(t, early.response.Body, "an early scan is declined")
	scan := h.startSkipLockedScan(20)
	h.finalizeEntry(10, 11)
	scan.requirePage(t, 1, false)
	require.Empty(t, h.primaryCalls)
}

func TestEmptyScanFindsAPutWhoseFinalizeIsLost(t *testing.T) {
	h := newHarness(t)
	h.lockEntry(10, wire.Operation_PUT)
	scan := h.startSkipLockedScan(20)
	h.waitForStatusQuery()(wire.TxnState_COMMITTED, 11)
	scan.requirePage(t, 1, false)
}

func TestEmptyScanFindsAnEntryWhoseHolderHasAborted(t *testing.T) {
	h := newHarnessWithLockedEntry(t)
	scan := h.startSkipLockedScan(30)
	h.waitForStatusQuery()(wire.TxnState_ABORTED, 0)
	scan.requirePage(t, 1, false)
}

func TestEmptyScanSkipsALockThatIsUndecidedAfterItsSnapshot(t *testing.T) {
	h := newHarnessWithLockedEntry(t)
	h.startSkipLockedScan(20).requirePage(t, 0, false) // The lock can commit only above 20.
	first := h.startSkipLockedScan(30)
	answerQuery := h.waitForStatusQuery()
	second := h.startSkipLockedScan(40)
	answerQuery(wire.TxnState_PREPARED, 0)
	first.requirePage(t, 0, false)
	h.startSkipLockedScan(30).requirePage(t, 0, false)
	require.Nil(t, second.response, "the query preceded its snapshot")
	h.waitForStatusQuery()(wire.TxnState_PREPARED, 0)
	second.requirePage(t, 0, false)
}

func TestEmptyScanReportsALockWhosePrimaryDoesNotAnswer(t *testing.T) {
	h := newHarnessWithLockedEntry(t)
	first := h.startSkipLockedScan(30)
	h.waitForStatusQuery()
	h.loop.Advance(rpc.MaxWait - 40*time.Millisecond)
	require.Equal(t, wire.ErrorCode_BLOCKED, first.response.GetError().GetCode())
	repeated := h.startSkipLockedScan(30)
	h.loop.Advance(50 * time.Millisecond)
	repeated.requirePage(t, 0, true)
	h.startSkipLockedScan(40).requirePage(t, 0, true)
}
