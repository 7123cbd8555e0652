package e2e

import (
	"bytes"
	"net/http"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/admin"
	"github.com/primakv/primakv/internal/clusterstatus"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/internal/wire"
)

func dialAdmin(t *testing.T, endpoints []string) *admin.Client {
	client := admin.Dial(endpoints, nil)
	t.Cleanup(client.Close)
	return client
}

// waitForReadyCluster returns the first status that is ready and satisfies condition.
func waitForReadyCluster(t *testing.T, client *admin.Client, description string, condition func(*wire.ClusterStatus) bool) *wire.ClusterStatus {
	t.Helper()
	var status *wire.ClusterStatus
	var err error
	defer func() {
		if t.Failed() {
			t.Logf("last error: %v, nodes: %v, problems: %v", err, status.GetNodes(), status.GetProblems())
		}
	}()
	waitUntil(t, description, func() bool {
		status, err = client.GetStatus(t.Context())
		return err == nil && status.Ready && condition(status)
	})
	return status
}

// waitForReplicaCounts waits until the nodes, in the order of their IDs, hold expected shard replicas.
func waitForReplicaCounts(t *testing.T, client *admin.Client, expected ...uint32) *wire.ClusterStatus {
	t.Helper()
	return waitForReadyCluster(t, client, "the nodes hold the expected replicas", func(status *wire.ClusterStatus) bool {
		return slices.EqualFunc(status.Nodes, expected, func(node *wire.NodeStatus, count uint32) bool { return node.ReplicaCount == count })
	})
}

// waitForEqualReplicas waits until the three replicas of each shard have the same content.
func waitForEqualReplicas(t *testing.T, client *admin.Client) {
	t.Helper()
	waitUntil(t, "the replicas have equal checksums", func() bool {
		shards, err := client.GetChecksums(t.Context())
		return err == nil && !slices.ContainsFunc(shards, func(shard admin.ShardChecksums) bool {
			return len(shard.Replicas) != 3 || !shard.IsConsistent()
		})
	})
}

func waitForReadyNode(t *testing.T, address string) {
	t.Helper()
	waitUntil(t, address+" is ready", func() bool {
		statusCode, _ := fetchURL(http.DefaultClient, "http://"+address+"/readyz")
		return statusCode == http.StatusOK
	})
}

func TestNodeJoinsAndAnotherLeavesUnderLoad(t *testing.T) {
	t.Parallel()
	cluster, cli := startCluster(t, localcluster.Config{ShardCount: 4})
	load := startTransferLoad(t, openClient(t, cluster.Endpoints()))
	cli.requireFailure(exitFailure, `"99"`, "node", "drain", "99")
	cli.requireFailure(exitFailure, "add a node first", "node", "drain", "1")

	_, err := cluster.AddNode()
	require.NoError(t, err)
	client := dialAdmin(t, cluster.Endpoints())
	waitForReplicaCounts(t, client, 3, 3, 3, 3)
	waitForReadyCluster(t, client, "each node leads one shard", func(status *wire.ClusterStatus) bool {
		return !slices.ContainsFunc(status.Nodes, func(node *wire.NodeStatus) bool { return node.LeaderCount != 1 })
	})

	require.Equal(t, "node 1 is drained\n", cli.requireSuccess("node", "drain", "1"))
	require.Regexp(t, `live, draining +0 +0 `, cli.requireSuccess("status"))
	require.NoError(t, cluster.Kill(0))
	cli.requireSuccess("node", "remove", cluster.Endpoints()[0])
	require.Empty(t, waitForReplicaCounts(t, client, 4, 4, 4).Problems)
	load.stopAndVerify()
	waitForEqualReplicas(t, client)
}

func TestDeadNodeIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	cluster, _ := startCluster(t, localcluster.Config{NodeCount: 4, ShardCount: 4, ServerArguments: []string{"--replace-after=4s"}})
	load, client := startTransferLoad(t, openClient(t, cluster.Endpoints())), dialAdmin(t, cluster.Endpoints())
	deadIndex := slices.Index(cluster.Endpoints(), waitForReplicaCounts(t, client, 3, 3, 3, 3).Metadata.LeaderAddress)

	require.NoError(t, cluster.Kill(deadIndex))
	waitForReadyCluster(t, client, "the dead node holds no replica", func(status *wire.ClusterStatus) bool {
		dead := status.Nodes[slices.IndexFunc(status.Nodes, func(node *wire.NodeStatus) bool { return node.Address == cluster.Endpoints()[deadIndex] })]
		return dead.ReplicaCount == 0 && !dead.HoldsMetadata
	})

	// The new replicas are now needed for every quorum.
	secondIndex := (deadIndex + 1) % 4
	require.NoError(t, cluster.Kill(secondIndex))
	load.waitForProgress()
	require.NoError(t, cluster.Restart(secondIndex))
	load.stopAndVerify()
	waitForEqualReplicas(t, client)
}

func TestNodeWithAnEmptyDiskIsRebuiltUnderLoad(t *testing.T) {
	t.Parallel()
	cluster, _ := startCluster(t, localcluster.Config{ShardCount: 4})
	load := startTransferLoad(t, openClient(t, cluster.Endpoints()))
	require.NoError(t, cluster.Kill(0))
	load.waitForProgress()

	require.NoError(t, os.RemoveAll(cluster.NodeDirectory(0)))
	require.NoError(t, cluster.Restart(0))
	waitForReadyNode(t, cluster.Endpoints()[0])

	// The rebuilt node is now needed for every quorum.
	require.NoError(t, cluster.Kill(1))
	load.waitForProgress()
	require.NoError(t, cluster.Restart(1))
	load.stopAndVerify()
	waitForEqualReplicas(t, dialAdmin(t, cluster.Endpoints()))
}

func TestRollingRestartUnderLoad(t *testing.T) {
	t.Parallel()
	cluster, _ := startCluster(t, localcluster.Config{ShardCount: 6, ServerArguments: []string{"--log-level=debug"}})
	load := startTransferLoad(t, openClient(t, cluster.Endpoints()))
	transferCount := 0
	// Only /readyz paces the restarts.
	for index, address := range slices.Concat(cluster.Endpoints(), cluster.Endpoints()) {
		index %= len(cluster.Endpoints())
		require.NoError(t, cluster.StopNode(index))
		transferCount += countLeaderTransfers(t, cluster.LogPath(index))
		load.waitForProgress()
		require.NoError(t, cluster.Restart(index))
		waitForReadyNode(t, address)
	}
	require.GreaterOrEqual(t, transferCount, 7, "each group's leader was stopped at least once")
	load.stopAndVerify()
	waitForEqualReplicas(t, dialAdmin(t, cluster.Endpoints()))
}

// countLeaderTransfers counts the Raft leadership transfers in a node's latest shutdown. Only the log
// tells a transfer from an election.
func countLeaderTransfers(t *testing.T, logPath string) int {
	t.Helper()
	log, err := os.ReadFile(logPath)
	require.NoError(t, err)
	shutdownStart := bytes.LastIndex(log, []byte("stopping on a signal"))
	require.Positive(t, shutdownStart)
	return bytes.Count(log[shutdownStart:], []byte("MsgTimeoutNow to"))
}

func TestMovesRespectZonesUnderLoad(t *testing.T) {
	t.Parallel()
	endpoints := []string{findFreeAddress(t)}
	cli := newCLI(t).withEndpoints(endpoints...)
	startServer := func(listenAddress, zone string) {
		cli.start("server", "--data-dir", t.TempDir(), "--listen", listenAddress, "--join", endpoints[0], "--zone", zone)
	}
	startServer(endpoints[0], "a")
	startServer("127.0.0.1:0", "b")
	startServer("127.0.0.1:0", "c")
	cli.requireSuccess("init", "--nodes", "3", "--shards", "4")
	load, client := startTransferLoad(t, openClient(t, endpoints)), dialAdmin(t, endpoints)

	// The new node takes replicas only from the other node of its zone.
	startServer("127.0.0.1:0", "b")
	status := waitForReadyCluster(t, client, "the new node has its share", func(status *wire.ClusterStatus) bool {
		requireOneReplicaPerZone(t, status)
		return len(status.Nodes) == 4 && status.Nodes[3].ReplicaCount == 2
	})

	drained := status.Nodes[slices.IndexFunc(status.Nodes, func(node *wire.NodeStatus) bool { return node.Zone == "b" })]
	cli.requireSuccess("node", "remove", strconv.Itoa(int(drained.Id)))
	requireOneReplicaPerZone(t, waitForReplicaCounts(t, client, 4, 4, 4))
	load.stopAndVerify()
	waitForEqualReplicas(t, client)
}

func requireOneReplicaPerZone(t *testing.T, status *wire.ClusterStatus) {
	t.Helper()
	for _, group := range clusterstatus.ListGroups(status) {
		var zones []string
		for _, node := range status.Nodes {
			if slices.Contains(group.NodeIds, node.Id) {
				zones = append(zones, node.Zone)
			}
		}
		require.Equal(t, []string{"a", "b", "c"}, slices.Compact(slices.Sorted(slices.Values(zones))), "group %d", group.Group)
	}
}
