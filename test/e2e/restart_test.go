package e2e

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/localcluster"
)

// The nodes have their default settings. The simulator checks the promised duration, which this test only logs.
func TestCommitsResumeAfterARestartWhileANodeIsDead(t *testing.T) {
	t.Parallel()
	cluster, cli := startCluster(t, localcluster.Config{})
	cli = cli.withVariable("PRIMAKV_TIMEOUT", "1m")
	require.NoError(t, cluster.Kill(0))
	round := 0
	for signal, stopNode := range map[string]func(int) error{"SIGTERM": cluster.StopNode, "SIGKILL": cluster.Kill} {
		for _, index := range []int{1, 2} {
			round++
			cli.requireSuccess("put", "round", strconv.Itoa(round))
			require.NoError(t, stopNode(index))
			restartedAt := time.Now()
			require.NoError(t, cluster.Restart(index))
			cli.withInput(spreadScript).requireSuccess("txn")
			t.Logf("a transaction committed %v after the restart that followed %s", time.Since(restartedAt), signal)
			require.Equal(t, strconv.Itoa(round), cli.requireSuccess("get", "round"))
		}
	}
}
