package e2e

import (
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/continuity"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/partition"
)

// The nodes have their default settings. The simulator checks the promised duration, which this test only logs.
func TestCommitsResumeAfterARestartWhileANodeIsDead(t *testing.T) {
	t.Parallel()
	cluster, cli := startCluster(t, localcluster.Config{})
	cli = cli.withVariable("PRIMAKV_TIMEOUT", "1m")
	require.NoError(t, cluster.Kill(0))
	waitUntilDemoted(t, cluster, 0)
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

// waitUntilDemoted waits until the other two nodes of cluster have applied the demotion of the node deadIndex in each group.
func waitUntilDemoted(t *testing.T, cluster *localcluster.Cluster, deadIndex int) {
	t.Helper()
	client := cluster.DialAdmin()
	defer client.Close()
	for _, address := range slices.Delete(cluster.Endpoints(), deadIndex, deadIndex+1) {
		waitUntil(t, "the dead node is demoted", func() bool {
			report, err := client.GetNodeReport(t.Context(), address)
			return err == nil && !slices.ContainsFunc(report.Replicas, func(replica *wire.ReplicaReport) bool { return len(replica.Status.DemotedNodeIds) == 0 })
		})
	}
}

// pauseNodes stops the processes of indexes for longer than continuity.MaxGap, and calls during at the start of that time.
func pauseNodes(t *testing.T, cluster *localcluster.Cluster, during func(), indexes ...int) {
	for _, index := range indexes {
		require.NoError(t, cluster.Pause(index))
	}
	during()
	time.Sleep(continuity.MaxGap + 500*time.Millisecond)
	for _, index := range indexes {
		require.NoError(t, cluster.Resume(index))
	}
}

// No node can tell the pause from a restore, after which only the killed node would have the latest writes.
func TestPausedNodeFormsNoMajorityBeforeItHasCaughtUp(t *testing.T) {
	t.Parallel()
	cluster, cli := startCluster(t, localcluster.Config{ShardCount: 2})
	cli.requireSuccess("put", "key", "value")
	pauseNodes(t, cluster, func() { require.NoError(t, cluster.Kill(0)) }, 1)
	cli.requireFailure(exitUnavailable, "", "get", "key", "--timeout", "4s")
	log, err := os.ReadFile(cluster.LogPath(1))
	require.NoError(t, err)
	require.Contains(t, string(log), "this node was interrupted")

	require.NoError(t, cluster.Restart(0))
	require.Equal(t, "value", cli.requireSuccess("get", "key", "--timeout", "1m"))
}

func TestCommitsResumeAfterAPauseOfAllRunningNodes(t *testing.T) {
	t.Parallel()
	cluster, cli := startCluster(t, localcluster.Config{ShardCount: 2})
	cli = cli.withVariable("PRIMAKV_TIMEOUT", "1m").withInput(spreadScript)
	pauseNodes(t, cluster, func() {}, 0, 1, 2)
	cli.requireSuccess("txn")

	require.NoError(t, cluster.WaitUntilReady(newContext(t)))
	require.NoError(t, cluster.Kill(0))
	waitUntilDemoted(t, cluster, 0)
	pauseNodes(t, cluster, func() {}, 1, 2)
	cli.requireSuccess("txn")
}

func TestCommitsResumeIfANodeIsLostAtTheEndOfANetworkOutage(t *testing.T) {
	t.Parallel()
	network := partition.NewNetwork()
	t.Cleanup(network.Close)
	cluster, cli := startCluster(t, localcluster.Config{
		ShardCount: 2,
		Advertise:  func(_ int, listenAddress string) (string, error) { return network.AddProxy(listenAddress) },
	})
	var links []partition.Link
	for _, from := range cluster.Endpoints() {
		for _, to := range cluster.Endpoints() {
			links = append(links, partition.Link{From: from, To: to})
		}
	}
	unblock := network.Block(links)
	time.Sleep(10 * time.Second)
	require.NoError(t, cluster.Kill(0))
	unblock()
	cli.withInput(spreadScript).requireSuccess("txn", "--timeout", "1m")
}
