package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/txnstate"
	"github.com/primakv/primakv/internal/wire"
)

func TestAbortedStatusReportsWhetherItIsBelowTheHorizon(t *testing.T) {
	h := newDiskHarness(t, lowMebibytes, 3)
	h.runLine("watermarks safe-point=200 horizon=100 outcomes=5")
	isBelowHorizon := func(startTS uint64, state wire.TxnState) bool {
		id := txnstate.ID{StartTS: startTS, Primary: []byte(localTag)}
		return h.leader.leader.buildRecordResponse(id, txnstate.Record{State: state}, nil).GetStatus().GetIsBelowHorizon()
	}
	require.True(t, isBelowHorizon(99, wire.TxnState_ABORTED))
	require.False(t, isBelowHorizon(100, wire.TxnState_ABORTED))
	require.False(t, isBelowHorizon(99, wire.TxnState_COMMITTED))
}
