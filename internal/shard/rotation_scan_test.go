package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

const (
	// At testRotationTime, the keys of localTag are due unless they continue with delayedSuffix.
	testRotationTime = int64('x') << 56
	delayedSuffix    = "z"
	laterEntryKey    = localTag + "later"
)

// startRotationScan scans the rotation of localTag as the transaction that starts at ts.
func (h *harness) startRotationScan(ts keyspace.Timestamp) *pendingScan {
	scan, prefix := new(pendingScan), []byte(keyspace.GetRotationPrefix(localTag))
	body := &wire.ScanRequest{
		Ts: ts, Limit: 1, SkipLocked: true, RotationTime: testRotationTime,
		Range: &wire.KeyRange{Start: prefix, End: keyspace.PrefixEnd(prefix)},
	}
	h.leader.HandleCall(rpc.Call{Request: &wire.Request{Id: 1, Body: &wire.Request_Scan{Scan: body}}, Responder: scan})
	h.replicate()
	return scan
}

// prewriteKey locks key for a transaction with the given primary key.
func (h *harness) prewriteKey(startTS keyspace.Timestamp, primary string, operation wire.Operation, key string) {
	prewrite := &wire.PrewriteRequest{
		StartTs: startTS, Primary: []byte(primary), Participants: []uint32{1, 2}, TtlMs: 60_000,
		Mutations: []*wire.Mutation{{Operation: operation, Key: []byte(key)}},
	}
	h.leader.HandleCall(rpc.Call{Request: &wire.Request{Body: &wire.Request_Prewrite{Prewrite: prewrite}}})
	h.replicate()
	require.NotNil(h.t, h.leader.locks.GetTxn(startTS))
}

func TestEmptyRotationScanWaitsForOutcomes(t *testing.T) {
	t.Run("late finalize", func(t *testing.T) {
		h := newHarness(t)
		h.lockEntry(10, wire.Operation_PUT)
		scan := h.startRotationScan(20)
		h.finalizeEntry(10, 11)
		scan.requireEntry(t, entryKey)
	})
	t.Run("lost finalize", func(t *testing.T) {
		h := newHarness(t)
		h.lockEntry(10, wire.Operation_PUT)
		scan := h.startRotationScan(20)
		h.waitForStatusQuery()(wire.TxnState_COMMITTED, 11)
		scan.requireEntry(t, entryKey)
	})
	t.Run("aborted holder", func(t *testing.T) {
		h := newHarnessWithLockedEntry(t)
		scan := h.startRotationScan(30)
		h.waitForStatusQuery()(wire.TxnState_ABORTED, 0)
		scan.requireEntry(t, entryKey)
	})
	t.Run("undecided holder", func(t *testing.T) {
		h := newHarnessWithLockedEntry(t)
		scan := h.startRotationScan(30)
		h.waitForStatusQuery()(wire.TxnState_PREPARED, 0)
		scan.requirePage(t, 0, false)
	})
	t.Run("unavailable primary", func(t *testing.T) {
		h := newHarnessWithLockedEntry(t)
		h.startRotationScan(30)
		h.waitForStatusQuery()
		h.loop.Advance(time.Second)
		h.startRotationScan(30).requirePage(t, 0, true)
	})
	t.Run("abort in replication", func(t *testing.T) {
		h := newHarness(t)
		h.storeEntry(entryKey, 2)
		h.prewriteKey(10, entryKey, wire.Operation_DELETE, entryKey)
		h.isPaused = true
		h.leader.leader.dispatch(newAbortRequest(h.leader.locks.GetTxn(10).ID()))
		scan := h.startRotationScan(20)
		require.Nil(t, scan.response)
		h.isPaused = false
		h.replicate()
		scan.requireEntry(t, entryKey)
	})
	t.Run("insert that is not due", func(t *testing.T) {
		h := newHarness(t)
		h.prewriteKey(10, remoteTag, wire.Operation_PUT, localTag+delayedSuffix)
		h.startRotationScan(20).requirePage(t, 0, false)
	})
}

func TestEmptyRotationScanReportsUnconfirmedReservations(t *testing.T) {
	h := newHarness(t)
	h.storeEntry(entryKey, 2)
	first := h.startRotationScan(20)
	first.requireEntry(t, entryKey)
	require.True(t, h.startRotationScan(30).response.GetScan().GetHasUnconfirmedReservation())

	confirmation := &wire.ConfirmReservationsRequest{
		Owner: 20, ReservationId: first.response.GetScan().ReservationId, Keys: [][]byte{[]byte(entryKey)},
	}
	h.exchangeRequest("confirm", &wire.Request{Body: &wire.Request_ConfirmReservations{ConfirmReservations: confirmation}})
	last := h.startRotationScan(40)
	last.requirePage(t, 0, false)
	require.False(t, last.response.GetScan().HasUnconfirmedReservation)
}

func TestRotationScanPassesNoAcknowledgedInsertOfItsGroup(t *testing.T) {
	for state, expectedKey := range map[wire.TxnState]string{wire.TxnState_COMMITTED: entryKey, wire.TxnState_PREPARED: laterEntryKey} {
		t.Run(state.String(), func(t *testing.T) {
			h := newHarness(t)
			h.storeEntry(laterEntryKey, 2)
			h.lockEntry(10, wire.Operation_PUT)
			scan := h.startRotationScan(20)
			h.waitForStatusQuery()(state, 11)
			scan.requireEntry(t, expectedKey)
		})
	}
}

// newHarnessWithTakenEntries returns a harness with one free entry, laterEntryKey, behind
// workerCount that other workers have locked with operation. It also returns a later timestamp.
func newHarnessWithTakenEntries(t *testing.T, workerCount int, operation wire.Operation) (*harness, keyspace.Timestamp) {
	h, startTS := newHarness(t), keyspace.Timestamp(10)
	h.leader.store.Put([]byte(laterEntryKey), nil, 1)
	for index := range workerCount {
		key := fmt.Sprintf("%s%04d", entryKey, index)
		h.leader.store.Put([]byte(key), nil, 1)
		h.prewriteKey(startTS, remoteTag, operation, key)
		startTS += 2
	}
	return h, startTS
}

// The scan skips a span of these entries without visiting their keys.
func TestScansDoNotWaitForManyWorkersThatUpdateEntries(t *testing.T) {
	h, ts := newHarnessWithTakenEntries(t, 100, wire.Operation_PUT)
	h.startSkipLockedScan(ts).requireEntry(t, laterEntryKey)
	h, ts = newHarnessWithTakenEntries(t, 100, wire.Operation_PUT)
	h.startRotationScan(ts).requireEntry(t, laterEntryKey)
}
