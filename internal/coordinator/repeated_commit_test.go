package coordinator

import (
	"testing"

	"github.com/primakv/primakv/api/wire"
)

func TestRepeatedCommitNeedsOnlyItsPrimaryOnceDecided(t *testing.T) {
	for _, test := range []struct {
		status, prewrite *wire.Response
		expected         []error
	}{
		{committedResponse, committedResponse, nil},
		{committedResponse, newFailure(wire.ErrorCode_TXN_MISMATCH), []error{ErrTxnMismatch}},
		{abortedResponse, abortedResponse, []error{ErrTxnAborted}},
	} {
		h := newHarness(t)
		h.unreachable[2] = true
		committed, _ := h.commit(h.put(h.resume(ReadSet{}), key1, key2))
		h.expectSent("inspectlock@2", "getstatus@1")
		h.answer(test.status, "getstatus@1")
		h.expectSent("prewrite@1")
		h.answer(test.prewrite, "prewrite@1")
		committed.expect(test.expected...)
		h.answer(newFailure(wire.ErrorCode_UNAVAILABLE), "inspectlock@2")
	}
}

func TestUndecidedResumedCommitTakesNoLockWhileAParticipantIsUnreachable(t *testing.T) {
	h := newHarness(t)
	h.unreachable[2] = true
	committed, _ := h.commit(h.put(h.resume(ReadSet{}), key1, key2))
	h.answer(newStatus(wire.TxnState_NONE, 0), "getstatus@1")
	h.answer(newFailure(wire.ErrorCode_UNAVAILABLE), "inspectlock@2")
	h.expectSent("inspectlock@2", "getstatus@1")
	committed.expect(ErrOutcomeUnknown)
}
