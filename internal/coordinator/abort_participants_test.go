package coordinator

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestOnlyTheAbortOfACommitHasAllParticipants(t *testing.T) {
	h := newHarness(t)
	txn, _, task := h.reachCommit()
	task.Cancel(context.Canceled)
	h.skipSent()
	txn.Rollback(func(error) {})
	require.True(t, h.expectSent("abort@1")[0].GetAbort().HasAllParticipants, "Rollback after a commit")

	txn.coordinator.Abort(txn.getID(), [][]byte{key1}, func(Outcome, error) {})
	require.False(t, h.expectSent("abort@1")[0].GetAbort().HasAllParticipants, "Abort by ID")
}

func TestResumedCommitReportsAnOutcomeLostByARecovery(t *testing.T) {
	h := newHarness(t)
	txn := h.put(h.begin(Options{}), key1, key2)
	txn.isResumed = true
	committed, _ := h.commit(txn)
	h.skipSent()
	h.answer(newFailure(wire.ErrorCode_TXN_TOO_OLD), "prewrite@1")
	require.False(t, h.expectSent("abort@1")[0].GetAbort().HasAllParticipants, "an earlier commit may have had other mutations")
	h.answer(newFailure(wire.ErrorCode_NOT_PREPARED), "abort@1")
	committed.expect(ErrOutcomeUnknown, ErrNotPrepared)
}
