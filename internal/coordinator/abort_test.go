package coordinator

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

// expectFinalizeAfterAbort answers the Abort on shard 1, and requires that this sends exactly names.
func (h *harness) expectFinalizeAfterAbort(names ...string) {
	h.t.Helper()
	h.answer(abortedResponse, "abort@1")
	h.expectSent(names...)
}

// failCommitAfterQueueScan returns the commit of a SkipLocked scan's transaction, whose Abort is pending. It holds a lock on the scanned shard.
func (h *harness) failCommitAfterQueueScan() (*result, Task) {
	txn := h.begin(Options{UsesRetry: true})
	txn.queueScans.findOrAddScan(KeyRange{Start: key2})
	committed, task := h.commit(h.put(txn, key1, key2, key3))
	h.lockPrimary(1)
	h.skipSent()
	h.answer(preparedResponse, "prewrite@2")
	h.answer(newConflict(key3), "prewrite@3")
	h.expectSent("abort@1")
	require.False(h.t, committed.isDone, "the rerun could overtake the Finalize")
	return committed, task
}

func TestRerunOfAQueueScanFollowsTheFinalize(t *testing.T) {
	h := newHarness(t)
	committed, _ := h.failCommitAfterQueueScan()
	h.expectFinalizeAfterAbort("finalize(ABORTED)@2", "finalize(ABORTED)@3")
	committed.expect(ErrConflict)
}

func TestCancelEndsTheWaitForTheAbortOfAQueueScan(t *testing.T) {
	h := newHarness(t)
	committed, task := h.failCommitAfterQueueScan()
	task.Cancel(context.Canceled)
	h.skipSent()
	committed.expect(context.Canceled)
	require.NotErrorIs(t, committed.err, ErrOutcomeUnknown)
	h.expectFinalizeAfterAbort("finalize(ABORTED)@2", "finalize(ABORTED)@3")
}
