package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewMetadataLeaderReportsNoLiveNodeAsDown(t *testing.T) {
	t.Parallel()
	ctx, client, nodes := startCluster(t)
	first, err := client.GetStatus(ctx)
	require.NoError(t, err)
	for _, n := range nodes {
		if n.address == first.Metadata.LeaderAddress {
			n.node.Load().Shutdown(func() {}) // It transfers its leaderships and keeps running.
		}
	}
	for countAfterChange := 0; countAfterChange < 20; {
		status, err := client.GetStatus(ctx)
		require.NoError(t, err)
		for _, node := range status.Nodes {
			require.True(t, node.Live, status.Problems)
		}
		if status.Metadata.Term > first.Metadata.Term {
			countAfterChange++
		}
	}
}
