package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A later leader may start a broadcast as soon as this one has lost its quorum.
func TestWatermarksOfADeposedLeaderExpireBeforeALaterBroadcastEnds(t *testing.T) {
	h := startHarness(t, 3, Settings{})
	const step = 100 * time.Millisecond
	for range 50 {
		require.Greater(t, time.Duration(h.sendReport(1).WatermarksTtlNs), 2*h.group.config.Settings.ReportInterval)
		h.scheduler.Advance(step)
	}
	h.hasNoQuorum = true
	deadline := h.scheduler.Now() + h.group.leader.getFenceTimeout() - fenceClockMargin
	for range 50 {
		require.LessOrEqual(t, time.Duration(h.sendReport(1).WatermarksTtlNs), max(deadline-h.scheduler.Now(), 0))
		h.scheduler.Advance(step)
	}
}

func TestUnconfirmedLeaderReturnsExpiredWatermarks(t *testing.T) {
	h := startHarness(t, 3, Settings{})
	h.group.StopLeading()
	h.hasNoQuorum = true
	h.group.StartLeading()
	require.Zero(t, h.sendReport(1).WatermarksTtlNs)
}

// A later leader may be elected while the acknowledgements of a confirmation are in transit.
func TestWatermarksTTLStartsWithTheConfirmation(t *testing.T) {
	h := startHarness(t, 3, Settings{})
	h.confirmationDelay = time.Second
	h.scheduler.Advance(2 * h.confirmationDelay)
	for range 20 {
		ttl := time.Duration(h.sendReport(1).WatermarksTtlNs)
		require.Positive(t, ttl)
		require.LessOrEqual(t, ttl, h.group.leader.getFenceTimeout()-fenceClockMargin-h.confirmationDelay)
		h.scheduler.Advance(100 * time.Millisecond)
	}
}
