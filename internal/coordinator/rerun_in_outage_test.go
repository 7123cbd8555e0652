package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestRerunOfAQueueScanFollowsTheFinalizeIfASecondaryIsUnavailable(t *testing.T) {
	h := newHarness(t)
	txn := h.begin(Options{UsesRetry: true})
	txn.queueScans.findOrAddScan(KeyRange{Start: key2})
	committed, _ := h.commit(h.put(txn, key1, key2, key3))
	h.answer(preparedResponse, "prewrite@1", "prewrite@2")
	h.skipSent()
	h.answer(newFailure(wire.ErrorCode_UNAVAILABLE), "prewrite@3")
	h.expectSent("abort@1")
	require.False(t, committed.isDone, "the rerun could overtake the Finalize")
	h.expectFinalizeAfterAbort("finalize(ABORTED)@2", "finalize(ABORTED)@3")
	committed.expect(ErrUnavailable)
}
