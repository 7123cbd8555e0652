package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

// The scan waits for a lock, and then for a one-phase commit that follows the lock's Abort in the log.
func TestScanWhoseLockWaitHasEndedIsNotReported(t *testing.T) {
	const writerStartTS = 15
	h := newBudgetHarness(t)
	require.Contains(t, h.sendPut(holderStartTS, 1)[0], "prepared")
	scan := &wire.ScanRequest{Ts: 512, Range: &wire.KeyRange{Start: []byte(localTag)}, Limit: 10}
	h.isPaused = true
	h.sendAbort(holderStartTS)
	abortEntries := h.entries
	h.entries = nil
	prewrite := newPutPrewrite(writerStartTS, 1)
	prewrite.OnePhase, prewrite.Participants = true, []uint32{h.leader.config.Group}
	h.exchangeRequest("writer", &wire.Request{Body: &wire.Request_Prewrite{Prewrite: prewrite}})
	h.exchangeRequest("scan", &wire.Request{Body: &wire.Request_Scan{Scan: scan}})
	for _, entry := range abortEntries {
		h.leader.Apply(entry, true)
	}
	require.Len(t, h.leader.leader.waiters[awaitsIntents], 1)
	h.loop.Advance(4 * lockWaitReportDelay)
	require.Empty(t, h.lockWaitLabels)
}
