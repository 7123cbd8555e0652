package e2e

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/diskfault"
	"github.com/primakv/primakv/test/slowtest"
)

// Each node loses one of the two tables with the metadata group's checkpoint.
func TestMetadataGroupDamagedOnEveryNodeIsRepaired(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	const metadataSpace, statePrefix = 1, 's'
	cluster, _ := startLoadedCluster(t, 3)
	for index := range 3 { // A replica takes its first checkpoint at a random distance in the log.
		waitUntil(t, cluster.NodeDirectory(index)+" has a checkpoint of the metadata group", func() bool {
			hasCheckpoint := diskfault.HasSSTable(cluster.NodeDirectory(index), metadataSpace, statePrefix)
			if !hasCheckpoint {
				forceCheckpoints(t, cluster.Endpoints(), 8)
			}
			return hasCheckpoint
		})
	}
	expectedHash := hashAllEntries(t, cluster.Endpoints())
	for index := range 3 {
		require.NoError(t, cluster.StopNode(index))
	}
	for index := range 3 {
		require.NoError(t, diskfault.CorruptSSTableFooters(cluster.NodeDirectory(index), metadataSpace, statePrefix))
		require.NoError(t, cluster.Restart(index))
	}
	for index := range 3 {
		waitUntil(t, cluster.LogPath(index)+" reports the repair", func() bool {
			log, _ := os.ReadFile(cluster.LogPath(index))
			return bytes.Contains(log, []byte("installed snapshot"))
		})
	}
	require.NoError(t, cluster.WaitUntilReady(newContext(t)))
	require.Equal(t, expectedHash, hashAllEntries(t, cluster.Endpoints()))
}
