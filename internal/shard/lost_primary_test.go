package shard

import (
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// The shard has a recovery fence and no record, as after a forced election that discarded the primary's lock.
// The script lost_primary has the transactions with other participants.
func TestCommitThatLostItsPrimaryLockIsAborted(t *testing.T) {
	h := newHarness(t)
	runLine := func(line string) string {
		command, arguments, err := datadriven.ParseLine(line)
		require.NoError(t, err)
		return h.runCommand(t, &datadriven.TestData{Cmd: command, CmdArgs: arguments})
	}
	require.Equal(t, "fence 0: ok", runLine("fence at=25 recovery"))
	require.Equal(t, "commit 10: error TXN_ABORTED aborted", runLine("commit txn=10 at=11"))
}

type responseRecorder struct{ response *wire.Response }

func (r *responseRecorder) Respond(response *wire.Response) { r.response = response.CloneVT() }

func TestInspectLockReportsThatARecordMayHaveBeenDropped(t *testing.T) {
	h := newHarness(t)
	h.leader.SetWatermarks(&wire.Watermarks{SafePoint: 20, Horizon: 20})
	h.replicate()
	for startTS, expected := range map[uint64]bool{19: true, 20: false} {
		recorder := new(responseRecorder)
		body := &wire.Request_InspectLock{InspectLock: &wire.InspectLockRequest{StartTs: startTS, Primary: []byte(remoteTag + "primary")}}
		h.leader.HandleCall(rpc.Call{Request: &wire.Request{Id: 1, Body: body}, Responder: recorder})
		h.replicate()
		require.NotNil(t, recorder.response.GetStatus())
		require.Equal(t, expected, recorder.response.GetStatus().IsBelowHorizon, "start timestamp %d", startTS)
	}
}
