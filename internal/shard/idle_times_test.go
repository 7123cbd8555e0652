package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

// runFor advances the clock in steps of sweepInterval.
func (h *harness) runFor(duration time.Duration) {
	for range duration / sweepInterval {
		h.loop.Advance(sweepInterval)
		h.replicate()
	}
}

// Each new leader has restarted from a checkpoint.
func TestLockExpiresDespiteRepeatedLeaderChanges(t *testing.T) {
	for _, termDuration := range []time.Duration{3 * time.Second, 7 * time.Second, 50 * time.Second} {
		h := newHarness(t)
		h.runScriptLine("prewrite txn=10 put=(a:1) ttl=60000")
		for h.leader.locks.GetTxn(10) != nil {
			require.Less(t, h.loop.Now(), 2*time.Minute, "the lock remains with terms of %v", termDuration)
			h.runFor(termDuration)
			h.runScriptLine("change-leader")
		}
		require.GreaterOrEqual(t, h.loop.Now(), time.Minute, "the lock expired early with terms of %v", termDuration)
		require.Equal(t, wire.TxnState_ABORTED, h.leader.state.GetRecord(10).State)
	}
}

func TestHeartbeatRestartsTheTTLForLaterLeaders(t *testing.T) {
	h := newHarness(t)
	h.runScriptLine("prewrite txn=10 put=(a:1) ttl=10000")
	for range 5 {
		h.runFor(4500 * time.Millisecond)
		h.runScriptLine("change-leader")
		h.runFor(5 * time.Second)
		h.runScriptLine("heartbeat txn=10")
		h.runScriptLine("change-leader")
	}
	require.Equal(t, wire.TxnState_PREPARED, h.leader.state.GetRecord(10).State)
}

func TestNewLeaderWaitsForTheHeartbeatOfAnAlmostExpiredLock(t *testing.T) {
	h := newHarness(t)
	h.runScriptLine("prewrite txn=10 put=(a:1) ttl=4200")
	h.runFor(4100 * time.Millisecond)
	h.runScriptLine("change-leader")
	h.runFor(1900 * time.Millisecond)
	require.Equal(t, wire.TxnState_PREPARED, h.leader.state.GetRecord(10).State)
	h.runFor(200 * time.Millisecond)
	require.Equal(t, wire.TxnState_ABORTED, h.leader.state.GetRecord(10).State)
}
