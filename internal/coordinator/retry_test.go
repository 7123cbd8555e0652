package coordinator

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestPredictedConflict(t *testing.T) {
	changed, queued := &wire.Value{Changed: true}, &wire.Value{Queued: true}
	for name, test := range map[string]struct {
		usesRetry bool
		values    [3]*wire.Value
		expected  []byte
	}{
		"lowest changed key":     {false, [3]*wire.Value{{}, changed, changed}, key2},
		"queued before changed":  {true, [3]*wire.Value{changed, queued, queued}, key2},
		"queued without retries": {false, [3]*wire.Value{{}, queued, {}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			txn := h.begin(Options{UsesRetry: test.usesRetry})
			for index, key := range [][]byte{key1, key2, key3} {
				h.read(txn, key, test.values[index])
			}
			committed, _ := h.commit(h.put(txn, key3, key2, key1))
			if test.expected == nil {
				h.expectSent("prewrite@1", "prewrite@2", "prewrite@3")
				return
			}
			h.expectSent()
			conflict, _ := errors.AsType[*conflictError](committed.err)
			require.Equal(t, test.expected, conflict.key)
		})
	}
}

// retryAfterConflict fails an attempt that wrote key1 and retries it.
func (h *harness) retryAfterConflict(txn *Txn) (*Txn, *result) {
	h.commit(h.put(txn, key2))
	h.answer(newConflict(key1), "prewrite@1")
	h.skipSent()
	require.True(h.t, txn.IsRetryable())
	begun := h.newResult()
	return txn.Retry(begun.set), begun
}

func TestOnlyFirstRetriedAttemptFailsFast(t *testing.T) {
	h := newHarness(t)
	h.commit(h.put(h.begin(Options{}), key1))
	require.False(t, h.expectSent("prewrite@1")[0].GetPrewrite().FailFast)

	h = newHarness(t)
	h.commit(h.put(h.begin(Options{UsesRetry: true}), key1))
	require.True(t, h.expectSent("prewrite@1")[0].GetPrewrite().FailFast)
}

func TestRetryWaitsForTurn(t *testing.T) {
	h := newHarness(t)
	first := h.put(h.begin(Options{UsesRetry: true}), key1)
	second, begun := h.retryAfterConflict(first)
	acquire := h.expectSent("acquireturn@1")[0].GetAcquireTurn()
	require.Equal(t, first.startTS.Load(), acquire.Ticket)
	require.False(t, acquire.Shared)
	require.Equal(t, first.startTS.Load(), h.oracleTS, "StartTS was requested before the turn")

	h.answer(emptyResponse, "acquireturn@1")
	begun.expect()
	h.read(second, key1, &wire.Value{Queued: true})
	h.commit(h.put(second, key1, key2))
	for _, request := range h.expectSent("prewrite@1", "prewrite@2") {
		require.Equal(t, acquire.Ticket, request.GetPrewrite().TurnTicket)
		require.False(t, request.GetPrewrite().FailFast)
	}
	h.answer(preparedResponse, "prewrite@1", "prewrite@2")
	require.Equal(t, acquire.Ticket, h.expectSent("commit@1", "releaseturn@1")[1].GetReleaseTurn().Ticket)

	h.answer(newRefusal(wire.ErrorCode_TXN_ABORTED, abortedResponse), "commit@1")
	h.expectSent("finalize(ABORTED)@2")
	begun = h.newResult()
	third := second.Retry(begun.set)
	h.advance(maxBackoff)
	begun.expect()
	require.Equal(t, acquire.Ticket, third.options.Retry.Ticket)
	h.expectSent()
}

func TestAddOnlyRetryTakesSharedTurn(t *testing.T) {
	h := newHarness(t)
	first := h.begin(Options{UsesRetry: true})
	require.NoError(t, first.Add(key1, 1))
	second, _ := h.retryAfterConflict(first)
	require.True(t, h.expectSent("acquireturn@1")[0].GetAcquireTurn().Shared)
	h.answer(emptyResponse, "acquireturn@1")
	second.Discard(errRolledBack)
	h.expectSent()
}

func TestFailedAcquireSkipsTurn(t *testing.T) {
	h := newHarness(t)
	second, begun := h.retryAfterConflict(h.put(h.begin(Options{UsesRetry: true}), key1))
	h.answer(newFailure(wire.ErrorCode_OVERLOADED), "acquireturn@1")
	h.advance(maxBackoff)
	begun.expect()
	h.commit(h.put(second, key1))
	require.Zero(t, h.expectSent("acquireturn@1", "prewrite@1")[1].GetPrewrite().TurnTicket)
}

func TestTurnGrantedAfterCancelIsReleased(t *testing.T) {
	h := newHarness(t)
	second, _ := h.retryAfterConflict(h.put(h.begin(Options{UsesRetry: true}), key1))
	oracleTS := h.oracleTS
	second.CancelBegin()
	h.expectSent("acquireturn@1", "releaseturn@1")
	h.answer(emptyResponse, "acquireturn@1") // The request has overtaken its release.
	h.expectSent("releaseturn@1")
	require.Equal(t, oracleTS, h.oracleTS)
	require.True(t, h.coordinator.pin.txns.isEmpty())
}

func TestRetryLeavesItsQueueBeforeTheDeadline(t *testing.T) {
	h := newHarness(t)
	second, begun := h.retryAfterConflict(h.put(h.begin(Options{UsesRetry: true, Timeout: 2 * time.Second}), key1))
	h.advance(1790 * time.Millisecond)
	h.expectSent("acquireturn@1")
	h.advance(20 * time.Millisecond)
	h.expectSent("releaseturn@1")
	h.answer(newConflict(key1), "acquireturn@1")
	begun.expect(ErrOverloaded)
	require.False(t, second.IsRetryable())
}

func TestRetryAfterAFailedTurnAcquiresAllContendedKeysInOrder(t *testing.T) {
	h := newHarness(t)
	first := h.put(h.begin(Options{UsesRetry: true}), key2)
	h.commit(first)
	h.answer(newConflict(key2), "prewrite@2")
	h.answer(abortedResponse, "abort@2")
	second := first.Retry(h.newResult().set)
	h.answer(emptyResponse, "acquireturn@2")
	h.read(second, key3, &wire.Value{Queued: true})
	h.read(second, key4, &wire.Value{})
	h.commit(h.put(second, key1, key2))
	h.answer(newConflict(key1), "prewrite@1")
	h.skipSent()

	begun := h.newResult()
	third := second.Retry(begun.set)
	for _, name := range []string{"acquireturn@1", "acquireturn@2", "acquireturn@3"} {
		require.EqualValues(t, 200, h.expectSent(name)[0].GetAcquireTurn().TimeoutMs)
		h.answer(emptyResponse, name)
	}
	begun.expect()
	third.Discard(errRolledBack)
	h.expectSent("releaseturn@1", "releaseturn@2", "releaseturn@3")
}

func TestRollbackIsNotRetried(t *testing.T) {
	h := newHarness(t)
	txn := h.put(h.begin(Options{UsesRetry: true}), key1)
	txn.Rollback(h.newResult().set)
	committed, _ := h.commit(txn)
	committed.expect(ErrTxnAborted)
	require.False(t, txn.IsRetryable())
}

func TestBackoffGrowsWithTheWrittenSize(t *testing.T) {
	countPromptRetries := func(size int) (count int) {
		h := newHarness(t)
		for range 50 {
			txn := h.begin(Options{UsesRetry: true})
			require.NoError(t, txn.Put(key1, make([]byte, size)))
			txn.Discard(ErrOverloaded)
			begun := h.newResult()
			txn.Retry(begun.set)
			if h.advance(minBackoff); begun.isDone {
				count++
			}
		}
		return count
	}
	require.Equal(t, 50, countPromptRetries(100))
	require.Less(t, countPromptRetries(1<<20), 15)
}
