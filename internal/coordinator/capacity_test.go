package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

func (h *harness) fillWindow(shard keyspace.GroupID) {
	for h.windows[shard].IsOpen() {
		h.windows[shard].Enter()
	}
}

func TestCommitTakesNoLockWhileAWindowIsFull(t *testing.T) {
	h := newHarness(t)
	h.fillWindow(2)
	h.commit(h.put(h.begin(Options{}), key1, key2))
	h.expectSent()
	require.Zero(t, h.coordinator.clientWindow.CountDemand(), "a wait for a shard does not fill the client's window")
	h.commit(h.put(h.begin(Options{}), key1))
	h.expectSent("prewrite@1")
	h.windows[2].Leave()
	h.expectSent("prewrite@1")
	require.Equal(t, 2, h.coordinator.clientWindow.CountDemand())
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
	h.windows[1].Leave()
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
	h.windows[1].Leave()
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

func (h *harness) fillClientWindow() {
	for window := h.coordinator.clientWindow; window.IsOpen(); {
		window.Enter()
	}
}

func TestFullClientWindowHoldsOnlyNewTxns(t *testing.T) {
	h := newHarness(t)
	begun := h.put(h.begin(Options{}), key3)
	h.fillClientWindow()
	first, second := h.newResult(), h.newResult()
	lazy, err := h.coordinator.BeginLazily(Options{})
	require.NoError(t, err)
	lazy.WaitToStart(first.set)
	h.coordinator.Begin(Options{}, second.set)
	committed, _ := h.commit(begun)
	h.advance(time.Millisecond)
	require.False(t, first.isDone)

	h.coordinator.clientWindow.Leave()
	h.advance(0)
	first.expect()
	require.True(t, lazy.NeedsSnapshot())
	require.False(t, second.isDone, "a transaction is counted before its first step")
	lazy.Discard(context.Canceled)
	h.advance(0)
	second.expect()
	h.answer(committedResponse, "prewrite@3")
	committed.expect()
}

func TestWaitForAShardUsesTheRemainingTime(t *testing.T) {
	h := newHarness(t)
	txn := h.put(h.begin(Options{Timeout: time.Second}), key1)
	h.advance(400 * time.Millisecond)
	h.fillWindow(1)
	committed, _ := h.commit(txn)
	h.advance(400 * time.Millisecond)
	h.windows[1].Leave()
	h.advance(0)
	committed.expect(ErrOverloaded)
}

func TestOpenTxnsDelayNoNewOne(t *testing.T) {
	h := newHarness(t)
	for range 5000 {
		require.False(t, h.begin(Options{}).NeedsSnapshot())
	}
}

func TestBurstOfOpenTxnsStartsWithoutAStall(t *testing.T) {
	h := newHarness(t)
	results := make([]*result, 1000)
	for index := range results {
		results[index] = h.newResult()
		h.beginLazily().WaitToStart(results[index].set)
	}
	h.advance(200 * time.Millisecond)
	for _, started := range results {
		started.expect()
	}
}

func TestClientWindowDoesNotGrowDuringAStep(t *testing.T) {
	h := newHarness(t)
	_, fetched := h.startRead(h.begin(Options{}), key1)
	h.fillClientWindow()
	started := h.newResult()
	h.beginLazily().WaitToStart(started.set)
	h.advance(900 * time.Millisecond)
	require.False(t, fetched.isDone || started.isDone)
}
