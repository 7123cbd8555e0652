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
