package shard

import (
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func (h *harness) runScriptLine(line string) string {
	command, arguments, err := datadriven.ParseLine(line)
	require.NoError(h.t, err)
	return h.runCommand(h.t, &datadriven.TestData{Cmd: command, CmdArgs: arguments})
}

func TestSecondaryResolvesALockWhoseOutcomeThePrimaryHasLost(t *testing.T) {
	for answer, expected := range map[string]string{"at=30": "inspect 10: committed at=30", "no-record below-horizon": "inspect 10: aborted"} {
		h := newHarness(t)
		h.runScriptLine("prewrite txn=10 put=(a:1) secondary")
		txn := h.leader.locks.getTxn(10)
		txn.prewrite.Participants = []uint32{1, 2, 3}
		h.loop.Advance(200 * time.Millisecond)
		h.primaryCalls[0](&wire.Response{Error: &wire.Error{Code: wire.ErrorCode_NOT_PREPARED}})
		h.primaryCalls = h.primaryCalls[1:]
		require.Equal(t, []string{"to secondary: inspect 10"}, h.output[len(h.output)-1:])
		h.runScriptLine("shard-replies " + answer)
		h.runScriptLine("sleep ms=20")
		require.Equal(t, expected, h.runScriptLine("inspect txn=10 secondary"))
	}
}

// A repeated prewrite has replaced the lost lock, after a later transaction wrote its key.
func TestLostCommitIsNotAppliedBelowALaterVersion(t *testing.T) {
	h := newHarness(t)
	h.runScriptLine("prewrite txn=40 put=(a:later)")
	h.runScriptLine("commit txn=40 at=41")
	require.Contains(t, h.runScriptLine("prewrite txn=10 put=(a:earlier) blind"), "prepared")
	h.runScriptLine("change-leader term=16777217")
	require.Equal(t, "to secondary: inspect 10", h.runScriptLine("abort txn=10"))
	require.Equal(t, "abort 10: error NOT_PREPARED", h.runScriptLine("shard-replies at=30"))
	require.Equal(t, "later", h.runScriptLine("stored keys=(a) at=50"))
}
