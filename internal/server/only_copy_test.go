package server

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/multiraft"
	"github.com/primakv/primakv/internal/wal"
)

// createStoppedNode returns the configuration of the last node of a new cluster, after that node has stopped.
func createStoppedNode(t *testing.T, nodeCount int) (config Config) {
	var join []string
	var first, last *Server
	for range nodeCount {
		config = newConfig(t)
		config.Join, config.RuntimeDirectory = join, t.TempDir()
		if last = startServer(t, config); first == nil {
			first, join = last, []string{last.Address()}
		}
	}
	initCluster(t, first, nodeCount)
	require.NoError(t, last.Close())
	config.Listen = last.Address()
	return config
}

// restartNode appends at least one entry to the log of each group of a single node.
func restartNode(t *testing.T, config Config) {
	server := startServer(t, config)
	waitUntilReady(t, server)
	require.NoError(t, server.Close())
}

func getLogPath(config Config) string {
	return filepath.Join(config.DataDirectory, storeDirectoryName, logDirectoryName)
}

func downgradeToFormat1(t *testing.T, config Config) {
	require.NoError(t, os.WriteFile(filepath.Join(config.DataDirectory, formatFileName), fmt.Appendf(nil, formatTemplate, 1), 0o600))
	require.NoError(t, os.RemoveAll(filepath.Join(config.DataDirectory, storeDirectoryName, onlyCopyFileName)))
}

func TestSingleNodeRefusesStaleCopy(t *testing.T) {
	config := createStoppedNode(t, 1)
	stale := config
	stale.DataDirectory = t.TempDir()
	require.NoError(t, os.CopyFS(stale.DataDirectory, os.DirFS(config.DataDirectory)))
	restartNode(t, config)

	var err error
	for range 2 { // A refusal keeps the marker.
		_, err = Start(stale)
		require.ErrorIs(t, err, multiraft.ErrLostEntries)
	}
	require.Empty(t, listDamagedDirectories(t, stale))
	restartNode(t, config)

	markers, globErr := filepath.Glob(filepath.Join(config.RuntimeDirectory, "*", "marker-*"))
	require.NoError(t, globErr)
	require.ErrorContains(t, err, markers[0])
	require.NoError(t, os.Remove(markers[0]))
	restartNode(t, stale)
}

func TestSingleNodeRefusesTruncatedLogWithoutMarker(t *testing.T) {
	config := createStoppedNode(t, 1)
	server := startServer(t, config)
	log := server.store.log
	position := log.Append([]byte("record"))
	synced := make(chan []byte)
	log.Sync(func() {
		manifest, _ := os.ReadFile(filepath.Join(getLogPath(config), "MANIFEST"))
		synced <- manifest
	})
	manifestAtKill := <-synced
	require.NoError(t, server.Close())
	require.NoError(t, os.WriteFile(filepath.Join(getLogPath(config), "MANIFEST"), manifestAtKill, 0o600))
	segments, err := filepath.Glob(filepath.Join(getLogPath(config), "*.wal"))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(segments[0], int64(position)))

	config.RuntimeDirectory = t.TempDir()
	_, err = Start(config)
	require.ErrorIs(t, err, wal.ErrCorrupt)
	require.ErrorContains(t, err, "only copy")
}

func TestUpgradeKeepsDamagedOnlyCopyInPlace(t *testing.T) {
	config := createStoppedNode(t, 1)
	downgradeToFormat1(t, config)
	require.NoError(t, os.Truncate(filepath.Join(getLogPath(config), "MANIFEST"), 1))
	for range 2 { // The first start upgrades FORMAT.
		_, err := Start(config)
		require.ErrorContains(t, err, "only copy and stays in place")
		require.Empty(t, listDamagedDirectories(t, config))
	}
}

func TestUpgradedStoreIsMovedAsideOnlyIfItHasPeers(t *testing.T) {
	for nodeCount, expectedMovedCount := range map[int]int{1: 0, 3: 1} {
		config := createStoppedNode(t, nodeCount)
		downgradeToFormat1(t, config)
		require.NoError(t, startServer(t, config).Close())
		require.NoError(t, os.Truncate(filepath.Join(getLogPath(config), "MANIFEST"), 1))
		if server, err := Start(config); err == nil {
			require.NoError(t, server.Close())
		}
		require.Len(t, listDamagedDirectories(t, config), expectedMovedCount)
	}
}

func TestDamagedFormatFileIsRewritten(t *testing.T) {
	config := createStoppedNode(t, 1)
	path := filepath.Join(config.DataDirectory, formatFileName)
	for _, damage := range []func() error{
		func() error { return os.WriteFile(path, make([]byte, 22), 0o600) },
		func() error { return os.Remove(path) },
	} {
		require.NoError(t, damage())
		restartNode(t, config)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf(formatTemplate, clusterversion.Latest), string(content))
	}
}
