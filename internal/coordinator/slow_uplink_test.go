package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

// runLargeCommit returns the TTL of a large commit whose prewrites take duration, and whose Commit gets response.
func (h *harness) runLargeCommit(duration time.Duration, response *wire.Response) time.Duration {
	h.commit(h.putLarge(h.put(h.begin(Options{}), key1), key2))
	h.skipSent()
	h.answer(newStatus(wire.TxnState_NONE, 0), "inspectlock@1")
	ttl := time.Duration(h.expectSent("prewrite@2", "prewrite@1")[0].GetPrewrite().TtlMs) * time.Millisecond
	h.advance(duration)
	h.answer(preparedResponse, "prewrite@2", "prewrite@1")
	h.answer(response, "commit@1")
	h.skipSent()
	return ttl
}

func TestTTLExceedsItsBoundOnlyWhileLargeCommitsNeedThat(t *testing.T) {
	const uploadTime = 5 * time.Second
	h := newHarness(t)
	require.LessOrEqual(t, h.runLargeCommit(uploadTime, committedResponse), MaxAdaptiveTTL)
	require.LessOrEqual(t, h.runLargeCommit(0, abortedResponse), MaxAdaptiveTTL, "the slow commit has kept its locks")
	require.LessOrEqual(t, h.runLargeCommit(uploadTime, abortedResponse), MaxAdaptiveTTL, "the abort has preceded the expiry")
	for range 2 * slowUplinkRetention / uploadTime {
		require.Equal(t, 2*uploadTime, h.runLargeCommit(uploadTime, committedResponse))
	}

	h.commit(h.put(h.begin(Options{}), key3, key4))
	require.EqualValues(t, minAdaptiveTTL.Milliseconds(), h.lockPrimary(3).TtlMs)

	h.advance(slowUplinkRetention / 2)
	require.Equal(t, 2*uploadTime, h.runLargeCommit(0, committedResponse))
	h.advance(slowUplinkRetention / 2)
	require.LessOrEqual(t, h.runLargeCommit(0, committedResponse), MaxAdaptiveTTL)
}
