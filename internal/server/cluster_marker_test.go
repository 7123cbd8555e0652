package server

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClusterMarkerOutlastsAWipeUntilTheNextInit(t *testing.T) {
	config := newConfig(t)
	config.RuntimeDirectory, config.PersistentMarkerDirectory = t.TempDir(), t.TempDir()
	previousID := ""
	for range 3 {
		server := startServer(t, config)
		require.Equal(t, previousID, server.readClusterMarker())
		initCluster(t, server, 1)
		require.NotEqual(t, previousID, server.node.ClusterID())
		previousID, config.Listen = server.node.ClusterID(), server.Address()
		require.NoError(t, server.Close())
		require.NoError(t, os.RemoveAll(config.DataDirectory))
		config.RuntimeDirectory = t.TempDir() // A reboot.
	}
}
