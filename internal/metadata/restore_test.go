package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func (h *harness) setRestoreState(state *wire.RestoreState) *result {
	return h.call(&wire.Request{Body: &wire.Request_SetRestoreState{SetRestoreState: state}})
}

func TestRestoreStateIsCompareAndSwap(t *testing.T) {
	h := startHarness(t, 3, Settings{})
	for _, state := range []*wire.RestoreState{{Version: 1, RunId: "first"}, {Version: 1, RunId: "second"}, {Version: 3, RunId: "third"}, {}} {
		require.Equal(t, "first", h.setRestoreState(state).response.GetRestoreState().GetRunId())
	}
	h.hasNoQuorum = true
	read, write := h.setRestoreState(new(wire.RestoreState)), h.setRestoreState(&wire.RestoreState{Version: 2, RunId: "lost"})
	require.Nil(t, read.response, "a leader without a quorum may be deposed")
	require.Nil(t, write.response)
	h.changeLeader()
	require.Equal(t, wire.ErrorCode_NOT_LEADER, write.response.Error.GetCode())
	require.Equal(t, "first", h.setRestoreState(new(wire.RestoreState)).response.GetRestoreState().GetRunId())
}
