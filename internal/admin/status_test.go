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

func TestClusterIsReadyOnlyOnceItIsBalanced(t *testing.T) {
	t.Parallel()
	ctx, client, nodes := startCluster(t)
	startNode(t, nodes[0].address)
	for {
		status, err := client.GetConfirmedStatus(ctx)
		require.NoError(t, err)
		if status.Ready && len(status.Nodes) == 4 {
			require.EqualValues(t, 3, status.Nodes[3].ReplicaCount)
			return
		}
	}
}
