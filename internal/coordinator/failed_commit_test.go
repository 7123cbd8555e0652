package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

// failCondition returns a commit on key1 and key2 whose condition on key2 has failed, and whose Abort is pending.
func (h *harness) failCondition() *result {
	txn := h.put(h.begin(Options{}), key1)
	require.NoError(h.t, txn.PutIf(key2, nil, nil))
	committed, _ := h.commit(txn)
	h.answer(preparedResponse, "prewrite@1")
	h.answer(newValueFailure(wire.ErrorCode_CONDITION_FAILED, key2), "prewrite@2")
	h.answer(emptyResponse, "validate@1")
	h.skipSent()
	require.False(h.t, committed.isDone, "a SkipLocked scan of another client could overtake the Abort")
	return committed
}

func TestFailedCommitReturnsAfterThePrimaryHasAborted(t *testing.T) {
	h := newHarness(t)
	committed := h.failCondition()
	h.expectFinalizeAfterAbort("finalize(ABORTED)@2")
	committed.expect(ErrConditionFailed)
}

func TestFailedCommitDoesNotWaitForARepeatedAbort(t *testing.T) {
	h := newHarness(t)
	committed := h.failCondition()
	h.answer(newFailure(wire.ErrorCode_UNAVAILABLE), "abort@1")
	committed.expect(ErrConditionFailed)
	h.advance(minResendDelay)
	h.expectSent("abort@1")
	h.expectFinalizeAfterAbort("finalize(ABORTED)@2")
}
