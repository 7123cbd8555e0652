package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	internalclient "github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/internal/wire"
)

// The alert of docs/monitoring.md compares the serving leaders with primakv_group_count, because a group has no series without a live replica.
func TestMetricsShowAShardWithoutAnyLiveReplica(t *testing.T) {
	t.Parallel()
	const nodeCount, shardCount = 9, 9
	cluster, _ := startCluster(t, localcluster.Config{NodeCount: nodeCount, ShardCount: shardCount})
	endpoints := cluster.Endpoints()
	isAlertFiring := func() bool {
		return sumMetric(t, endpoints, "primakv_replica_is_leader") < sumMetric(t, endpoints, "primakv_group_count")/float64(len(endpoints))
	}
	waitUntil(t, "all groups serve", func() bool { return sumMetric(t, endpoints, "primakv_replica_is_leader") == shardCount+1 })
	waitUntil(t, "all nodes know the groups", func() bool { return sumMetric(t, endpoints, "primakv_group_count") == nodeCount*(shardCount+1) })
	waitUntil(t, "the alert is inactive", func() bool { return !isAlertFiring() })

	const series = `primakv_replica_applied_index\{group="1"\}`
	for index, address := range cluster.Endpoints() {
		if sumMetric(t, []string{address}, series) > 0 {
			require.NoError(t, cluster.Kill(index))
			endpoints = slices.DeleteFunc(endpoints, func(other string) bool { return other == address })
		}
	}
	require.Len(t, endpoints, nodeCount-3)
	require.Zero(t, sumMetric(t, endpoints, series))
	waitUntil(t, "the alert fires", isAlertFiring)
}

func TestMetricsShowAnUnfinishedRestore(t *testing.T) {
	t.Parallel()
	const shardCount = 2
	cluster, _ := startCluster(t, localcluster.Config{NodeCount: 1, ShardCount: shardCount})
	restorer := (*internalclient.Client)(openClient(t, cluster.Endpoints()))
	countServingGroups := func() float64 { return sumMetric(t, cluster.Endpoints(), "primakv_replica_is_leader") }
	waitUntil(t, "all groups serve", func() bool { return countServingGroups() == shardCount+1 })

	_, err := restorer.SetRestoreState(newContext(t), &wire.RestoreState{Version: 1, IsIncomplete: true, Phase: wire.RestorePhase_RESTORE_CHECKING})
	require.NoError(t, err)
	waitUntil(t, "the alert fires", func() bool { return countServingGroups() == shardCount })

	_, err = restorer.SetRestoreState(newContext(t), &wire.RestoreState{Version: 2})
	require.NoError(t, err)
	waitUntil(t, "the alert ends", func() bool { return countServingGroups() == shardCount+1 })
}
