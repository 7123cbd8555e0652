package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

var queuePrefix = makeKey(1, "")

// commitHeadDeletion makes txn scan queuePrefix, delete its first entry, which is key1, and commit.
func (h *harness) commitHeadDeletion(txn *Txn, isQueued bool) *result {
	scan, err := txn.NewScan(KeyRange{Start: queuePrefix, End: keyspace.PrefixEnd(queuePrefix)}, ScanOptions{Limit: 1})
	require.NoError(h.t, err)
	scan.Fetch(h.newResult().set)
	page := &wire.ScanResponse{Entries: []*wire.KeyValue{{Key: key1}}, Queued: isQueued}
	h.answer(&wire.Response{Body: &wire.Response_Scan{Scan: page}}, "scan@1")
	h.skipSent()
	head, _, err := scan.Next()
	require.NoError(h.t, err)
	require.NoError(h.t, txn.Delete(head.Key))
	committed, _ := h.commit(txn)
	return committed
}

// retryInQueue requires that the next attempt joins the queues of expectedKeys, and grants its turns.
func (h *harness) retryInQueue(txn *Txn, expectedKeys ...[]byte) *Txn {
	h.skipSent()
	next := txn.Retry(h.newResult().set)
	for _, key := range expectedKeys {
		require.Equal(h.t, key, h.expectSent("acquireturn@1")[0].GetAcquireTurn().Key)
		h.answer(emptyResponse, "acquireturn@1")
	}
	h.expectSent()
	return next
}

func TestHeadDeletionQueuesAtStartOfRange(t *testing.T) {
	h := newHarness(t)
	txn := h.beginLazily()
	// A conflict despite the turn of the range comes from a writer of that key alone.
	for _, expectedKeys := range [][][]byte{{queuePrefix}, {queuePrefix, key1}, {queuePrefix, key1}} {
		committed := h.commitHeadDeletion(txn, txn.options.Retry.Attempt > 0)
		h.answer(newConflict(key1), "prewrite@1")
		committed.expect(ErrConflict)
		txn = h.retryInQueue(txn, expectedKeys...)
	}
}

func TestHeadDeletionDoesNotOvertakeQueue(t *testing.T) {
	h := newHarness(t)
	txn := h.beginLazily()
	h.commitHeadDeletion(txn, true).expect(ErrConflict)
	h.expectSent()
	h.retryInQueue(txn, queuePrefix)
}
