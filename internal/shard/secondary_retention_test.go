package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSecondaryRecordsStayUntilTheOutcomeHorizonPassesTheRecoveryFence(t *testing.T) {
	h := newHarness(t)
	h.runScriptLine("prewrite txn=10 put=(a:1) secondary")
	h.runScriptLine("finalize txn=10 at=11")
	h.runScriptLine("prewrite txn=50 put=(a:2) secondary")
	h.runScriptLine("finalize txn=50 at=51")
	h.runScriptLine("watermarks safe-point=60 horizon=60 outcomes=5 recovery-fence=25")
	require.Equal(t, "inspect 10: committed at=11", h.runScriptLine("inspect txn=10 secondary"))
	h.runScriptLine("watermarks safe-point=60 horizon=60 outcomes=25 recovery-fence=25")
	require.Equal(t, "inspect 50: none", h.runScriptLine("inspect txn=50 secondary"))
}

// Otherwise the other shards could get a higher horizon before the fence, and drop their records.
func TestRecoveredShardHoldsBackTheHorizonUntilItsFenceIsAnnounced(t *testing.T) {
	h := newHarness(t)
	h.runScriptLine("watermarks safe-point=5")
	h.runScriptLine("change-leader term=16777217")
	h.runScriptLine("oracle-replies ts=9000000000")
	require.Equal(t, "to group 0: recovery fence 14000000000", h.runScriptLine("oracle-replies ts=14000000000"))
	h.runScriptLine("watermarks safe-point=60")
	require.EqualValues(t, 5, h.leader.Report().RecordFloor)
	h.runScriptLine("shard-replies")
	h.runScriptLine("watermarks safe-point=60")
	require.EqualValues(t, 60, h.leader.Report().RecordFloor)
}
