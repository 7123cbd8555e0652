package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

// retryAfterConflict fails a rerun that puts key1 and key2, and retries it.
func (h *harness) retryAfterConflict(options Options) (first, second *Txn, begun *result) {
	options.UsesRetry = true
	first = h.put(h.begin(options), key1, key2)
	first.options.Retry.Attempt = 1
	h.commit(first)
	h.answer(newConflict(key1), "prewrite@1")
	h.answer(abortedResponse, "abort@1")
	h.skipSent()
	require.True(h.t, first.IsRetryable())
	begun = h.newResult()
	return first, first.Retry(begun.set), begun
}

func TestFirstRerunWaitsOnlyOnTheShardOfItsConflict(t *testing.T) {
	h := newHarness(t)
	first := h.put(h.begin(Options{UsesRetry: true}), key1, makeKey(1, "other"), key2)
	h.commit(first)
	h.answer(newConflict(key1), "prewrite@1")
	h.answer(abortedResponse, "abort@1")
	h.skipSent()
	first.Retry(h.newResult().set)
	require.Len(t, h.expectSent("acquirespans@1")[0].GetAcquireSpans().Spans, 2)
}

func TestRetryWaitsForAllOfItsSpans(t *testing.T) {
	h := newHarness(t)
	first, second, begun := h.retryAfterConflict(Options{})
	priority := first.startTS.Load()
	require.Equal(t, priority, h.expectSent("acquirespans@1", "acquirespans@2")[0].GetAcquireSpans().Priority)
	h.answer(emptyResponse, "acquirespans@2")
	require.Equal(t, priority, h.oracleTS, "StartTS was requested before the last grant")

	h.answer(emptyResponse, "acquirespans@1")
	begun.expect()
	h.read(second, key1, &wire.Value{Queued: true})
	h.commit(h.put(second, key1, key2))
	h.expectSent("inspectlock@1")
	h.answer(newStatus(wire.TxnState_NONE, 0), "inspectlock@1")
	for _, request := range h.expectSent("prewrite@1", "prewrite@2") {
		require.Equal(t, priority, request.GetPrewrite().Priority)
		require.False(t, request.GetPrewrite().FailFast)
	}
	h.answer(preparedResponse, "prewrite@1", "prewrite@2")
	require.Equal(t, priority, h.expectSent("commit@1", "releasespans@1", "releasespans@2")[1].GetReleaseSpans().Priority)

	h.answer(newRefusal(wire.ErrorCode_TXN_ABORTED, abortedResponse), "commit@1")
	h.expectSent("finalize(ABORTED)@2")
	begun = h.newResult()
	third := second.Retry(begun.set)
	h.advance(maxBackoff)
	begun.expect()
	require.Equal(t, priority, third.options.Retry.Priority)
	h.expectSent()
}

func TestRetryRunsWithoutSpansThatAreNotGranted(t *testing.T) {
	for name, failShard := range map[string]func(*harness){
		"full queue":  func(h *harness) { h.answer(newFailure(wire.ErrorCode_OVERLOADED), "acquirespans@2") },
		"unreachable": func(h *harness) { h.unreachable[2] = true },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			_, second, begun := h.retryAfterConflict(Options{})
			h.answer(emptyResponse, "acquirespans@1")
			h.skipSent()
			failShard(h)
			h.advance(maxBackoff)
			begun.expect()
			h.commit(h.put(second, key1))
			require.Zero(t, h.expectSent("releasespans@1", "releasespans@2", "prewrite@1")[2].GetPrewrite().Priority)
		})
	}
}

func TestSpansGrantedAfterCancelAreReleased(t *testing.T) {
	h := newHarness(t)
	_, second, _ := h.retryAfterConflict(Options{})
	oracleTS := h.oracleTS
	second.CancelBegin()
	h.expectSent("acquirespans@1", "acquirespans@2", "releasespans@1", "releasespans@2")
	h.answer(emptyResponse, "acquirespans@1") // The request has overtaken its release.
	h.expectSent("releasespans@1")
	require.Equal(t, oracleTS, h.oracleTS)
	require.True(t, h.coordinator.pin.txns.isEmpty())
	require.True(t, h.coordinator.queueEntries.isEmpty())
}

func TestRetryWithADeadlineIsRefused(t *testing.T) {
	for name, refuse := range map[string]func(*harness){
		"by the leader":       func(h *harness) { h.answer(newFailure(wire.ErrorCode_OVERLOADED), "acquirespans@1") },
		"before the deadline": func(h *harness) { h.advance(20 * time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			_, second, begun := h.retryAfterConflict(Options{Timeout: 2 * time.Second})
			h.advance(1890 * time.Millisecond)
			require.EqualValues(t, 1800, h.expectSent("acquirespans@1", "acquirespans@2")[0].GetAcquireSpans().MaxWaitMs)
			refuse(h)
			h.expectSent("releasespans@1", "releasespans@2")
			h.advance(minHoldTimeout)
			begun.expect(ErrOverloaded)
			require.False(t, second.IsRetryable())
		})
	}
}

func TestSpansOfAReleasedTxnAreRenewedUntilTheirTimeout(t *testing.T) {
	h := newHarness(t)
	txn := h.coordinator.Begin(Options{Retry: RetryState{Attempt: 1, Priority: 7, Spans: []*wire.Span{{Key: key1}}, Duration: time.Second}}, h.newResult().set)
	h.answer(emptyResponse, "acquirespans@1")
	h.skipSent()
	txn.Release()
	h.advance(1250 * time.Millisecond)
	h.loop.Advance(renewalInterval)
	require.Equal(t, []uint64{7}, h.expectSent("heartbeat@1")[0].GetHeartbeat().Priorities)
	h.advance(renewalInterval)
	h.expectSent("releasespans@1")
}
