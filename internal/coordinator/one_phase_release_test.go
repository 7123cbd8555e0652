package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// A leader of cluster version 4 keeps the reservation of a key that a one-phase commit writes.
func TestOnePhaseCommitReleasesItsEntryWithoutWaiting(t *testing.T) {
	h := newHarness(t)
	txn := h.begin(Options{})
	key := h.scanHead(txn, KeyRange{key1, keyspace.Successor(key1)}, map[string][]byte{string(key1): nil})
	h.skipSent()
	committed, _ := h.commit(h.put(txn, key))
	h.answer(newStatus(wire.TxnState_COMMITTED, 1000), "prewrite@1")
	committed.expect()
	require.Equal(t, [][]byte{key1}, h.expectSent("prewrite@1", "releasereservations@1")[1].GetReleaseReservations().Keys)
	require.False(t, txn.MayHoldReservations())
}
