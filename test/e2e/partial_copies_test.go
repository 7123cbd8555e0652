package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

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
