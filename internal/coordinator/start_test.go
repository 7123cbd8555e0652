package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

func (h *harness) beginLazily() *Txn {
	txn, err := h.coordinator.BeginLazily(Options{UsesRetry: true})
	require.NoError(h.t, err)
	return txn
}

func newHarnessWithUnusedTimestamp(t *testing.T) (h *harness, unusedTS keyspace.Timestamp) {
	h = newHarness(t)
	committed, _ := h.commit(h.put(h.beginLazily(), key3, key4))
	h.answer(committedResponse, "prewrite@3")
	committed.expect()
	h.skipSent()
	return h, h.coordinator.unusedTimestamps[0].ts
}

func TestCommitWithoutReadLiesAboveFreshTimestamp(t *testing.T) {
	h, unusedTS := newHarnessWithUnusedTimestamp(t)
	for range 2 { // Each commit leaves its fresh timestamp to the next.
		h.commit(h.put(h.beginLazily(), key1, key2))
		prewrite := h.lockPrimary(1)
		h.expectSent("prewrite@2")
		require.Equal(t, unusedTS, prewrite.StartTs)
		require.True(t, prewrite.Mutations[0].Blind)
		h.answer(preparedResponse, "prewrite@2")
		require.Greater(t, h.oracleTS, unusedTS)
		unusedTS = h.oracleTS
		require.Equal(t, unusedTS+1, h.expectSent("commit@1")[0].GetCommit().CommitTs)
	}
}

func TestCommitTakesFreshStartTS(t *testing.T) {
	for name, getTxn := range map[string]func(*harness) *Txn{
		"in one phase": func(h *harness) *Txn { return h.put(h.beginLazily(), key1) },
		"after a read": func(h *harness) *Txn {
			txn := h.beginLazily()
			h.readEarly(txn, key2)
			return h.put(txn, key1, key2)
		},
		"in a rerun": func(h *harness) *Txn {
			first := h.beginLazily()
			first.Discard(ErrUnavailable)
			second := first.Retry(h.newResult().set)
			h.advance(maxBackoff)
			return h.put(second, key1, key2)
		},
		"after the unused one has expired": func(h *harness) *Txn {
			h.advance(maxUnusedTimestampAge + time.Millisecond)
			return h.put(h.beginLazily(), key1, key2)
		},
	} {
		h, unusedTS := newHarnessWithUnusedTimestamp(t)
		txn := getTxn(h)
		h.commit(txn)
		require.Greater(t, txn.ID().StartTS, unusedTS, name)
	}
}

func TestCommitWithoutReadAbortsIfOracleFails(t *testing.T) {
	h, _ := newHarnessWithUnusedTimestamp(t)
	h.oracleError = newFailure(wire.ErrorCode_UNAVAILABLE).Error
	committed, _ := h.commit(h.put(h.beginLazily(), key1, key2))
	h.expectSent("prewrite@1", "abort@1")
	h.expectFinalizeAfterAbort("finalize(ABORTED)@2")
	committed.expect(ErrUnavailable)

	committed, _ = h.commit(h.put(h.beginLazily(), key1, key2))
	committed.expect(ErrUnavailable)
	h.expectSent()
}

func TestUnusedTimestampBelowSafePointCausesRerun(t *testing.T) {
	h, _ := newHarnessWithUnusedTimestamp(t)
	txn := h.put(h.beginLazily(), key1, key2)
	committed, _ := h.commit(txn)
	h.lockPrimary(1)
	h.answer(newFailure(wire.ErrorCode_TXN_TOO_OLD), "prewrite@2")
	h.answer(abortedResponse, "abort@1")
	require.NotErrorIs(t, committed.err, ErrTxnTooOld)
	require.True(t, txn.IsRetryable())
}
