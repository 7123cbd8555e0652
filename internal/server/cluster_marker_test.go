package server

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/knownbug"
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

// wipeMarkedNode initializes a cluster, stops it, deletes its data directory, and returns the path of its cluster marker.
func wipeMarkedNode(t *testing.T) (config Config, markerPath string) {
	config = newConfig(t)
	config.RuntimeDirectory, config.PersistentMarkerDirectory = t.TempDir(), t.TempDir()
	server := startServer(t, config)
	initCluster(t, server, 1)
	markerPath, err := server.getClusterMarkerPath()
	require.NoError(t, err)
	config.Listen = server.Address()
	require.NoError(t, server.Close())
	require.NoError(t, os.RemoveAll(config.DataDirectory))
	return config, markerPath
}

func TestFailedWriteOfTheClusterMarkerKeepsNoEarlierID(t *testing.T) {
	t.Parallel()
	config, markerPath := wipeMarkedNode(t)
	obstacle := filepath.Join(markerPath+".tmp", "file") // No temporary file can replace its directory.
	require.NoError(t, os.MkdirAll(obstacle, 0o700))
	server := startServer(t, config)
	initCluster(t, server, 1)
	require.Empty(t, server.readClusterMarker())

	require.NoError(t, os.RemoveAll(filepath.Dir(obstacle)))
	require.Eventually(t, func() bool { return server.readClusterMarker() == server.node.ClusterID() }, testTimeout, 10*time.Millisecond)
}

// See journal/bug-hung-marker-directory-blocks-the-start.md. A FIFO without a writer stands for a file on a hung disk.
func TestNodeStartsBesideAHungMarkerDirectory(t *testing.T) {
	t.Parallel()
	config, markerPath := wipeMarkedNode(t)
	require.NoError(t, os.Remove(markerPath))
	require.NoError(t, syscall.Mkfifo(markerPath, 0o600))
	output, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer output.Close()
	config.Logger = slog.New(slog.NewTextHandler(output, nil))
	started := make(chan *Server, 1)
	go func() {
		server, _ := Start(config) // The result is nil after an error.
		started <- server
	}()
	require.Eventually(t, func() bool {
		content, _ := os.ReadFile(output.Name())
		return strings.Contains(string(content), "directory="+config.PersistentMarkerDirectory)
	}, testTimeout, 10*time.Millisecond, "the log names the cause")
	var violation error
	if len(started) == 0 {
		violation = errors.New("the start waits for the marker directory")
	}
	knownbug.Expect(t, violation)

	require.NoError(t, os.WriteFile(markerPath, nil, 0o600))
	server := <-started
	require.NotNil(t, server)
	require.NoError(t, server.Close())
}
