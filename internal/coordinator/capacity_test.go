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

func TestTxnOccupiesTheWindowWhileItWaitsForItsSnapshot(t *testing.T) {
	h := newHarness(t)
	txn, err := h.coordinator.BeginLazily(Options{})
	require.NoError(t, err)
	read, err := txn.NewRead([][]byte{key1})
	require.NoError(t, err)
	read.Fetch(h.newResult().set)
	var usageWithoutSnapshot float64
	h.loop.Post(func() { usageWithoutSnapshot = h.windows[1].GetUsage() })
	h.expectSent("read@1")
	require.Positive(t, usageWithoutSnapshot)
	require.Zero(t, h.windows[1].GetUsage())
}

func TestWaitAtTheDelegateLimitsTheClient(t *testing.T) {
	d := startDelegation(t)
	d.node.fillWindow(2)
	d.deliverRequest()
	d.node.advance(100 * time.Millisecond)
	d.client.advance(100 * time.Millisecond)
	d.node.windows[2].RemoveRequest()
	d.node.answer(preparedResponse, "prewrite@1", "prewrite@2")
	d.node.answer(emptyResponse, "validate@3")
	d.node.answer(committedResponse, "commit@1")
	d.deliverLastResponse()
	d.committed.expect()

	for window := d.client.coordinator.delegationWindow; window.IsOpen(); {
		window.AddRequest()
	}
	d.client.skipSent()
	txn, err := d.client.coordinator.BeginLazily(Options{})
	require.NoError(t, err)
	d.client.commit(d.client.put(txn, key1, key2))
	d.client.expectSent()
	d.client.coordinator.delegationWindow.RemoveRequest()
	d.client.loop.Advance(0)
	require.Greater(t, len(d.client.exchanges), d.client.checked)
}

func TestBeginWaitsOnlyIfMostShardsAreSaturated(t *testing.T) {
	h := newHarness(t)
	for shard := keyspace.GroupID(1); shard <= testShardCount/2+1; shard++ {
		h.advance(time.Millisecond)
		h.begin(Options{})
		h.fillWindow(shard)
		h.windows[shard].Wait(0, func(*wire.Error) {})
	}
	h.advance(time.Millisecond)
	begun := h.newResult()
	h.coordinator.Begin(Options{}, begun.set)
	h.advance(time.Millisecond)
	require.False(t, begun.isDone)
	require.True(t, h.coordinator.IsOverloaded())
	for _, window := range h.windows[1 : testShardCount/2+2] {
		window.RemoveRequest()
	}
	h.advance(time.Millisecond)
	begun.expect()
}
