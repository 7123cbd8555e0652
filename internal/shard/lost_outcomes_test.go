package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
)

// recoverWithLoss reopens the shard in generation, with unknown outcomes from startTS up to horizon.
func (h *harness) recoverWithLoss(generation uint64, startTS, horizon keyspace.Timestamp) {
	h.runScriptLine(fmt.Sprintf("change-leader term=%d", keyspace.GetFirstTerm(generation)+1))
	h.runScriptLine(fmt.Sprintf("oracle-replies ts=%d", generation*100_000_000_000))
	h.runScriptLine(fmt.Sprintf("seal generation=%d", generation))
	require.Equal(h.t, "reopen 0: ok", h.runScriptLine(fmt.Sprintf("reopen generation=%d at=%d from=%d outcomes=%d", generation, horizon, startTS, horizon)))
}

func TestSecondLossKeepsTheOutcomesBetweenTheRanges(t *testing.T) {
	h := newHarness(t)
	h.applyVersion5()
	h.recoverWithLoss(1, 100, 200)
	require.Equal(t, "abort 250: aborted", h.runScriptLine("abort txn=250"))
	h.recoverWithLoss(2, 300, 400)
	h.recoverWithLoss(3, 350, 500)
	h.runScriptLine(fmt.Sprintf("change-leader term=%d", keyspace.GetFirstTerm(3)+2))
	h.runScriptLine("oracle-replies ts=900000000000")

	for _, startTS := range []int{99, 200, 250, 299, 500} {
		require.Equal(t, fmt.Sprintf("abort %d: aborted", startTS), h.runScriptLine(fmt.Sprintf("abort txn=%d", startTS)))
	}
	for _, startTS := range []int{100, 199, 300, 349, 499} {
		require.Equal(t, fmt.Sprintf("abort %d: error TXN_TOO_OLD", startTS), h.runScriptLine(fmt.Sprintf("abort txn=%d", startTS)))
	}
}
