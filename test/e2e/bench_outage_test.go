package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/test/slowtest"
)

func TestBenchFailsWithoutAMetadataLeader(t *testing.T) {
	slowtest.Require(t)
	cluster, cli := startCluster(t, localcluster.Config{NodeCount: 3, ShardCount: 4})
	require.NoError(t, cluster.Kill(1))
	require.NoError(t, cluster.Kill(2))
	requireEachWorkloadFails(t, cli)
}

func requireEachWorkloadFails(t *testing.T, cli cli) {
	runs := []*process{cli.start("bench", "load", "--keys", "1000")}
	for _, workload := range []string{"jobqueue", "claim", "wakeup", "batch", "headscan"} {
		runs = append(runs, cli.start("bench", workload, "--duration", "3s"))
	}
	for _, run := range runs {
		result := run.wait()
		require.Equal(t, exitUnavailable, result.exitCode, result)
		require.Contains(t, result.stderr, "check 'primakv status'")
	}
}

func TestBenchFailsWithAnUnavailableShard(t *testing.T) {
	slowtest.Require(t)
	cluster, cli := startCluster(t, localcluster.Config{NodeCount: 5, ShardCount: 16})
	require.NoError(t, cluster.Kill(3))
	require.NoError(t, cluster.Kill(4))
	requireEachWorkloadFails(t, cli)
}
