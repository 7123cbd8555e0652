package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

// Such a cluster would otherwise go on issuing the start timestamps of its source, whose IDs may name no cluster.
func TestClusterThatAnEarlierVersionRestoredSkipsTimestampsOnce(t *testing.T) {
	h := startHarness(t, 3, Settings{})
	h.changeLeader()
	require.Less(t, h.getTimestamp(), uint64(minRestoreSkip))

	h.group.leader.editProposal().Restore = &wire.RestoreState{Version: 2}
	h.scheduler.Advance(0)
	h.changeLeader()
	skipped := h.getTimestamp()
	require.Greater(t, skipped, uint64(minRestoreSkip))
	h.changeLeader()
	require.Less(t, h.getTimestamp()-skipped, uint64(minRestoreSkip/1000))
}
