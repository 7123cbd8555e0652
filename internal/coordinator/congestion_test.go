package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

func newCongestedHarness(t *testing.T, shards ...keyspace.GroupID) *harness {
	h := newHarness(t)
	h.congestion = map[keyspace.GroupID]*wire.Error{}
	for _, shard := range shards {
		h.congestion[shard] = &wire.Error{Code: wire.ErrorCode_OVERLOADED}
	}
	return h
}

// retryAfterCongestion requires that txn has failed on shard without a request.
func (h *harness) retryAfterCongestion(txn *Txn, shard keyspace.GroupID) *Txn {
	h.t.Helper()
	h.expectSent()
	congested, ok := txn.FindCongestedShard()
	require.True(h.t, ok && txn.IsRetryable())
	require.Equal(h.t, shard, congested)
	begun := h.newResult()
	next := txn.Retry(begun.set)
	h.advance(maxBackoff)
	begun.expect()
	return next
}

func TestCommitLocksNothingUntilItHasQueuedForCongestedShards(t *testing.T) {
	h := newCongestedHarness(t, 2, 3, 4)
	txn := h.begin(Options{UsesRetry: true})
	for _, shard := range []keyspace.GroupID{2, 3} {
		committed, _ := h.commit(h.put(txn, key1, key2, key3, key4))
		txn = h.retryAfterCongestion(txn, shard)
		committed.expect(ErrOverloaded)
	}
	h.commit(h.put(txn, key1, key2, key3, key4))
	h.expectSent("prewrite@1", "prewrite@2", "prewrite@3", "prewrite@4")
}

func TestReadOfCongestedShardIsSentOnRetry(t *testing.T) {
	h := newCongestedHarness(t, 2)
	fetch := func(txn *Txn) *result {
		read, err := txn.NewRead([][]byte{key2})
		require.NoError(t, err)
		fetched := h.newResult()
		read.Fetch(fetched.set)
		h.loop.Advance(0)
		return fetched
	}
	txn := h.begin(Options{UsesRetry: true})
	txn.Discard(fetch(txn).err)
	fetch(h.retryAfterCongestion(txn, 2))
	h.expectSent("read@2")
}

func TestCongestionDoesNotFailTransactionsWithoutRetries(t *testing.T) {
	h := newCongestedHarness(t, 1, 2)
	h.commit(h.put(h.begin(Options{}), key1, key2))
	h.expectSent("prewrite@1", "prewrite@2")
}

// A transaction function may return the error of another client.
func TestCongestedShardOfAnotherClusterIsIgnored(t *testing.T) {
	txn := newHarness(t).begin(Options{UsesRetry: true})
	other := newHarness(t).begin(Options{}).coordinator
	txn.Discard(other.convertError(1, &wire.Error{Code: wire.ErrorCode_UNAVAILABLE}))
	_, ok := txn.FindCongestedShard()
	require.False(t, ok)
}
