package shard

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/txnstate"
	"github.com/primakv/primakv/internal/wire"
)

type responseRecorder struct{ response *wire.Response }

func (r *responseRecorder) Respond(response *wire.Response) { r.response = response.CloneVT() }

func (h *harness) runScriptLine(line string) string {
	command, arguments, err := datadriven.ParseLine(line)
	require.NoError(h.t, err)
	return h.runCommand(h.t, &datadriven.TestData{Cmd: command, CmdArgs: arguments})
}

func (a scriptArguments) buildSettlementRequest(primary []byte) *wire.SettlementRequest {
	request := &wire.SettlementRequest{Generation: a.getNumber("generation")}
	switch a.data.Cmd {
	case "seal":
		request.Step = &wire.SettlementRequest_Seal{Seal: new(wire.SealRequest)}
	case "list-unsettled":
		list := &wire.ListUnsettledRequest{CompleteThroughTs: []uint64{a.getNumber("through"), a.getNumber("through")}, PageSize: 100}
		request.Step = &wire.SettlementRequest_ListUnsettled{ListUnsettled: list}
	case "decide":
		txn := &wire.AuditedTxn{StartTs: a.getNumber("txn"), PrimaryHash: txnstate.ID{Primary: primary}.HashPrimary(), Participants: []uint32{1, 2}}
		settled := &wire.SettledTxn{Txn: txn, CommitTs: a.getNumber("at"), IsOutcomeUnknown: a.data.HasArg("unknown")}
		request.Step = &wire.SettlementRequest_Decide{Decide: &wire.DecideRequest{Txns: []*wire.SettledTxn{settled}}}
	case "reopen":
		request.Step = &wire.SettlementRequest_Reopen{Reopen: &wire.ReopenRequest{MinStartTs: a.getNumber("at"), LostOutcomeHorizon: a.getNumber("outcomes"),
			LostOutcomeStartTs: a.getNumber("from")}}
	}
	return request
}

func describeSettlement(response *wire.SettlementResponse) (words []string) {
	if sealed := response.GetSealed(); sealed != nil {
		words = append(words, fmt.Sprintf("complete-through=%d floor=%d lost-after=%d", sealed.CompleteThroughTs, sealed.RecordFloor, sealed.LostAfterTs))
	}
	for _, txn := range response.GetUnsettled().GetTxns() {
		words = append(words, fmt.Sprint(txn.StartTs))
	}
	return words
}

func TestSettlementRequestWithoutARecoveryDoesNotCloseAShard(t *testing.T) {
	h := newHarness(t)
	require.Equal(t, "seal 0: error CONFLICT", h.runScriptLine("seal generation=0"))
	require.Equal(t, "seal 0: error UNAVAILABLE", h.runScriptLine("seal generation=1"))
	h.runScriptLine("reopen generation=0 at=1000")
	require.False(t, h.leader.Report().IsClosed)
	require.Equal(t, "read 10: absent", h.runScriptLine("read txn=10 keys=(k)"))
}

// The command of the previous release can restart the oracle below the timestamps of the surviving shards.
func TestShardIsNotReopenedBelowItsTimestamps(t *testing.T) {
	for name, lines := range map[string][]string{
		"commit":     {"prewrite txn=10 put=(a:1) ttl=60000", "commit txn=10 at=500"},
		"safe point": {"watermarks safe-point=500 horizon=5 outcomes=5"},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			for _, line := range append(lines, "change-leader term=16777217", "seal generation=1") {
				h.runScriptLine(line)
			}
			require.Equal(t, "reopen 0: error CONFLICT", h.runScriptLine("reopen generation=1 at=499"))
			require.True(t, h.leader.Report().IsClosed)
			require.Equal(t, "reopen 0: ok", h.runScriptLine("reopen generation=1 at=1000"))
			require.False(t, h.leader.Report().IsClosed)
		})
	}
}
