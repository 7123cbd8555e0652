package e2e

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/test/diskfault"
	"github.com/primakv/primakv/test/slowtest"
)

func TestShardDamagedOnEveryNodeIsRepaired(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	cluster, _ := startLoadedCluster(t, 3)
	expectedHash := hashAllEntries(t, cluster.Endpoints())
	for index := range 3 {
		require.NoError(t, cluster.StopNode(index))
	}
	var damagedPaths []string
	for index := range 3 {
		path, err := diskfault.CorruptLargestSSTableAt(cluster.NodeDirectory(index), 2, 0.1+0.35*float64(index))
		require.NoError(t, err)
		damagedPaths = append(damagedPaths, path)
	}
	for index := range 3 {
		require.NoError(t, cluster.Restart(index))
	}
	for _, path := range damagedPaths {
		waitUntil(t, path+" is replaced", func() bool {
			_, err := os.Stat(path)
			return err != nil
		})
	}
	require.NoError(t, cluster.WaitUntilReady(newContext(t)))
	require.Equal(t, expectedHash, hashAllEntries(t, cluster.Endpoints()))
}

// forceCheckpoints makes each replica of the only shard take a checkpoint, without a change of any data key.
func forceCheckpoints(t *testing.T, endpoints []string, logRetentionMiB int) {
	client, value := openClient(t, endpoints), make([]byte, 1<<20)
	for range logRetentionMiB * 5 / 4 {
		txn, err := client.Begin(newContext(t), primakv.WithLockTTL(hangTimeout))
		require.NoError(t, err)
		require.NoError(t, txn.Put([]byte("filler"), value))
		_, err = txn.Prepare(newContext(t))
		require.NoError(t, err)
		require.NoError(t, txn.Rollback(newContext(t)))
	}
}

// waitForEqualAppliedIndexes waits until the 3 replicas of the only shard have applied the same entries.
func waitForEqualAppliedIndexes(t *testing.T, cluster *localcluster.Cluster) {
	client := cluster.DialAdmin()
	defer client.Close()
	waitUntil(t, "all replicas have the same applied index", func() bool {
		status, err := client.GetStatus(newContext(t))
		if err != nil {
			return false
		}
		replicas := status.Shards[0].Replicas
		return len(replicas) == 3 && replicas[0].AppliedIndex == replicas[2].AppliedIndex && replicas[1].AppliedIndex == replicas[2].AppliedIndex
	})
}

// Node 3 is drained while it is down, and returns after all data keys have become unreadable on the remaining replicas.
func TestShardIsRepairedFromARemovedReplica(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	const removedIndex, dataPrefix, maxSpace = 2, 'd', 10
	const logRetentionMiB = 64 // A quarter of the memory limit.
	cluster, cli := startCluster(t, localcluster.Config{NodeCount: 3, ShardCount: 1, ServerArguments: []string{"--memory-limit", "256MiB"}})
	cli.requireSuccess("bench", "load", "--keys", "300000")
	expectedHash := hashAllEntries(t, cluster.Endpoints())
	// A checkpoint records its own index for each change since the previous one. If it included the end
	// of the load and entries that node 3 lacks, the copies on node 3 would not be provably current.
	forceCheckpoints(t, cluster.Endpoints(), logRetentionMiB)
	waitForEqualAppliedIndexes(t, cluster)
	require.NoError(t, cluster.StopNode(removedIndex))
	addedIndex, err := cluster.AddNode()
	require.NoError(t, err)
	waitUntil(t, "node 3 is drained", func() bool { return cli.run("node", "drain", "3").stdout == "node 3 is drained\n" })

	memberIndexes := []int{0, 1, addedIndex}
	for _, index := range memberIndexes {
		require.NoError(t, cluster.StopNode(index))
	}
	for _, index := range memberIndexes {
		for space := uint32(maxSpace); diskfault.CorruptSSTableFooters(cluster.NodeDirectory(index), space, dataPrefix) != nil; space-- {
			require.NotZero(t, space, "node %d has no table of data keys", index+1)
		}
		require.NoError(t, cluster.Restart(index))
	}
	for _, index := range memberIndexes {
		waitUntil(t, cluster.LogPath(index)+" reports the damage", func() bool {
			log, _ := os.ReadFile(cluster.LogPath(index))
			return bytes.Contains(log, []byte("replica is damaged"))
		})
	}
	require.NoError(t, cluster.Restart(removedIndex))
	require.NoError(t, cluster.WaitUntilReady(newContext(t)))
	require.Equal(t, expectedHash, hashAllEntries(t, cluster.Endpoints()))
}
