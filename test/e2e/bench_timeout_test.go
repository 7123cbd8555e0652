package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/test/slowtest"
)

func TestBenchEndsAtItsTimeoutAfterAnOutageDuringTheRun(t *testing.T) {
	slowtest.Require(t)
	cluster, cli := startCluster(t, localcluster.Config{NodeCount: 3, ShardCount: 4})
	var runs []*process
	for _, workload := range []string{"jobqueue", "claim"} {
		runs = append(runs, cli.start("bench", workload, "--warmup", "0s", "--duration", "10s", "--timeout", "2s", "--rate", "50", "--tenants", "10"))
	}
	for _, run := range runs {
		run.waitForOutput("txn/s")
	}
	require.NoError(t, cluster.Kill(1))
	require.NoError(t, cluster.Kill(2))
	for _, run := range runs {
		result := run.wait()
		require.Equal(t, exitUnavailable, result.exitCode, result)
		require.Contains(t, result.stderr, "served no read of all shards within 10s")
	}
}
