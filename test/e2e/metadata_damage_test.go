package e2e

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/test/diskfault"
	"github.com/primakv/primakv/test/slowtest"
)

// The first bytes of the two keys of the metadata group's checkpoint.
const metadataStatePrefix, metadataCopyPrefix = 's', 'c'

// startWithDamagedMetadata returns a cluster whose nodes have restarted without the metadata group's tables with keyPrefixes,
// and the hash of its entries.
func startWithDamagedMetadata(t *testing.T, nodeCount int, keyPrefixes ...byte) (*localcluster.Cluster, cli, uint64) {
	const metadataSpace = 1
	cluster, cli := startLoadedCluster(t, nodeCount)
	for index := range nodeCount { // A replica takes its first checkpoint at a random distance in the log.
		waitUntil(t, cluster.NodeDirectory(index)+" has a checkpoint of the metadata group", func() bool {
			hasCheckpoint := diskfault.HasSSTable(cluster.NodeDirectory(index), metadataSpace, metadataStatePrefix)
			if !hasCheckpoint {
				forceCheckpoints(t, cluster.Endpoints(), 8)
			}
			return hasCheckpoint
		})
	}
	expectedHash := hashAllEntries(t, cluster.Endpoints())
	for index := range nodeCount {
		require.NoError(t, cluster.StopNode(index))
	}
	for index := range nodeCount {
		for _, prefix := range keyPrefixes {
			require.NoError(t, diskfault.CorruptSSTableFooters(cluster.NodeDirectory(index), metadataSpace, prefix))
		}
		require.NoError(t, cluster.Restart(index))
	}
	return cluster, cli, expectedHash
}

// Each node loses one of the two tables with the metadata group's checkpoint.
func TestMetadataGroupDamagedOnEveryNodeIsRepaired(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	cluster, _, expectedHash := startWithDamagedMetadata(t, 3, metadataStatePrefix)
	for index := range 3 {
		waitUntil(t, cluster.LogPath(index)+" reports the repair", func() bool {
			log, _ := os.ReadFile(cluster.LogPath(index))
			return bytes.Contains(log, []byte("installed snapshot"))
		})
	}
	require.NoError(t, cluster.WaitUntilReady(newContext(t)))
	require.Equal(t, expectedHash, hashAllEntries(t, cluster.Endpoints()))
}

func TestRecoverReplacesAnUnreadableMetadataGroup(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	for _, nodeCount := range []int{1, 3} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			cluster, cli, expectedHash := startWithDamagedMetadata(t, nodeCount, metadataStatePrefix, metadataCopyPrefix)
			waitUntil(t, "all replicas are trusted", func() bool {
				return strings.Contains(cli.run("recover", "--dry-run").stdout, "can be recovered")
			})
			waitUntil(t, "the status names the remedy", func() bool { return strings.Contains(cli.run("status").stdout, "which rebuilds a metadata group") })
			require.Contains(t, cli.requireSuccess("recover"), "no acknowledged write is lost")
			require.NoError(t, cluster.WaitUntilReady(newContext(t)))
			require.Equal(t, expectedHash, hashAllEntries(t, cluster.Endpoints()))
			createAccounts(t, openClient(t, cluster.Endpoints()))
		})
	}
}
