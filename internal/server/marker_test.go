package server

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMarkerFileIsExclusiveAndOutlastsItsMapping(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "runtime")
	first, err := openMarkerFile(directory, "marker", 3)
	require.NoError(t, err)
	first.data[1] = 7
	_, err = openMarkerFile(directory, "marker", 3)
	require.ErrorContains(t, err, "in use by another server")
	require.NoError(t, first.close())

	second, err := openMarkerFile(directory, "marker", 3)
	require.NoError(t, err)
	require.Equal(t, []byte{0, 7, 0}, second.data)
	require.NoError(t, second.close())
}

func TestMarkerDirectoryThatOthersCanWriteIsRefused(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Chmod(directory, 0o777))
	_, err := openMarkerFile(directory, "marker", 3)
	require.ErrorContains(t, err, "no other user can write")
}

func TestRuntimeDirectoryWithinTheDataDirectoryIsRefused(t *testing.T) {
	config := newConfig(t)
	config.RuntimeDirectory = filepath.Join(config.DataDirectory, "runtime")
	_, err := Start(config)
	require.ErrorIs(t, err, ErrInvalidConfig)
}

func TestNodeServesWithoutAUsableRuntimeDirectory(t *testing.T) {
	config := newConfig(t)
	config.RuntimeDirectory = filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(config.RuntimeDirectory, nil, 0o600))
	server := startServer(t, config)
	initCluster(t, server, 1)
	waitUntilReady(t, server)
	require.Nil(t, server.marker.Load())
}
