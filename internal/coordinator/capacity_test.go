package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

func (h *harness) fillWindow(shard keyspace.GroupID) {
	for h.windows[shard].IsOpen() {
		h.windows[shard].AddRequest()
	}
}

func TestCommitTakesNoLockWhileAWindowIsFull(t *testing.T) {
	h := newHarness(t)
	h.fillWindow(2)
	h.commit(h.put(h.begin(Options{}), key1, key2))
	h.expectSent()
	h.commit(h.put(h.begin(Options{}), key1))
	h.expectSent("prewrite@1")
	h.windows[2].RemoveRequest()
	h.expectSent("prewrite@1", "prewrite@2")
}

func TestTxnWaitsForOneWindowOnly(t *testing.T) {
	h := newHarness(t)
	h.fillWindow(1)
	h.fillWindow(2)
	txn, fetched := h.begin(Options{}), h.newResult()
	read, err := txn.NewRead([][]byte{key1})
	require.NoError(t, err)
	read.Fetch(fetched.set)
	h.expectSent()
	h.windows[1].RemoveRequest()
	h.answer(newValues(new(wire.Value)), "read@1")
	fetched.expect()
	h.commit(h.put(txn, key2))
	h.expectSent("read@1", "prewrite@2")
}

func TestTxnThatHasWaitedTooLongIsRefusedAndNotRetried(t *testing.T) {
	h := newHarness(t)
	h.fillWindow(1)
	txn := h.put(h.begin(Options{UsesRetry: true, Timeout: time.Second}), key1)
	committed, _ := h.commit(txn)
	h.advance(600 * time.Millisecond)
	h.windows[1].RemoveRequest()
	h.expectSent()
	committed.expect(ErrOverloaded)
	require.ErrorContains(t, committed.err, "shard 1")
	require.False(t, txn.IsRetryable())
}

func TestWaitingCommitEndsWithItsCallerOrItsCoordinator(t *testing.T) {
	h := newHarness(t)
	h.fillWindow(1)
	cancelled, task := h.commit(h.put(h.begin(Options{}), key1))
	closed, _ := h.commit(h.put(h.begin(Options{}), key1))
	task.Cancel(context.Canceled)
	h.coordinator.Drain(func() {})
	h.expectSent()
	cancelled.expect(context.Canceled)
	closed.expect(ErrClosed)
	require.NotErrorIs(t, closed.err, ErrOutcomeUnknown)
}
