package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/wire"
)

// runLargeCommit returns the TTL of a large commit whose prewrites take duration, and whose Commit gets response.
func (h *harness) runLargeCommit(duration time.Duration, response *wire.Response) time.Duration {
	return h.runDelayedLargeCommit(func() { h.advance(duration) }, response)
}

func (h *harness) runDelayedLargeCommit(delayPrewrites func(), response *wire.Response) time.Duration {
	h.commit(h.putLarge(h.put(h.begin(Options{}), key1), key2))
	h.skipSent()
	h.answer(newStatus(wire.TxnState_NONE, 0), "inspectlock@1")
	ttl := time.Duration(h.expectSent("prewrite@2", "prewrite@1")[0].GetPrewrite().TtlMs) * time.Millisecond
	delayPrewrites()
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
	ttl := h.runLargeCommit(uploadTime, abortedResponse)
	require.LessOrEqual(t, ttl, MaxAdaptiveTTL, "the abort has preceded the expiry")
	for ttl < uploadTime {
		ttl *= 2
		require.Equal(t, ttl, h.runLargeCommit(uploadTime, abortedResponse))
	}
	for range 2 * slowUplinkRetention / uploadTime {
		require.Equal(t, ttl, h.runLargeCommit(uploadTime, committedResponse))
	}

	h.commit(h.put(h.begin(Options{}), key3, key4))
	require.EqualValues(t, minAdaptiveTTL.Milliseconds(), h.lockPrimary(3).TtlMs)

	h.advance(slowUplinkRetention / 2)
	require.Equal(t, ttl, h.runLargeCommit(0, committedResponse))
	h.advance(slowUplinkRetention / 2)
	require.LessOrEqual(t, h.runLargeCommit(0, committedResponse), MaxAdaptiveTTL)
}

// pausedLoop has a clock that also advances while no timer runs.
type pausedLoop struct {
	eventloop.Loop
	pausedTime time.Duration
}

func (l *pausedLoop) Now() time.Duration { return l.Loop.Now() + l.pausedTime }

func TestPausesOfTheClientRaiseNoTTL(t *testing.T) {
	h := newHarness(t)
	loop := &pausedLoop{Loop: h.loop}
	h.coordinator.loop = loop
	pauseClient := func() {
		loop.pausedTime += 20 * time.Second
		h.advance(heartbeatTick)
	}
	ttl := h.runDelayedLargeCommit(pauseClient, abortedResponse)
	for range 5 {
		require.Equal(t, ttl, h.runDelayedLargeCommit(pauseClient, abortedResponse))
	}
}

func TestPartitionOfTheClientOnlyDoublesTheTTL(t *testing.T) {
	h := newHarness(t)
	ttl := h.runLargeCommit(20*time.Second, abortedResponse)
	require.Equal(t, 2*ttl, h.runLargeCommit(0, committedResponse))
}
