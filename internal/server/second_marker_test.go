package server

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/multiraft"
	"github.com/primakv/primakv/test/knownbug"
)

// restoreStaleVolume returns the configuration of a stopped single node whose data directory and runtime directory
// have returned to a state before its last entries.
func restoreStaleVolume(t *testing.T) Config {
	volume, snapshot := t.TempDir(), t.TempDir()
	config := newConfig(t)
	config.DataDirectory, config.RuntimeDirectory = filepath.Join(volume, "data"), filepath.Join(volume, "run")
	config.SecondRuntimeDirectory, config.PersistentMarkerDirectory = t.TempDir(), t.TempDir()
	server := startServer(t, config)
	initCluster(t, server, 1)
	require.NoError(t, server.Close())
	config.Listen = server.Address()
	require.NoError(t, os.CopyFS(snapshot, os.DirFS(volume)))
	restartNode(t, config)
	require.NoError(t, os.RemoveAll(volume))
	require.NoError(t, os.Rename(snapshot, volume))
	require.NoError(t, os.Chmod(getMarkerDirectory(config.RuntimeDirectory), 0o700))
	return config
}

func TestSingleNodeRefusesStaleCopyThatIncludesItsRuntimeDirectory(t *testing.T) {
	config := restoreStaleVolume(t)
	var err error
	for range 2 { // A refusal keeps the markers.
		_, err = Start(config)
		require.ErrorIs(t, err, multiraft.ErrLostEntries)
	}
	for _, directory := range []string{config.RuntimeDirectory, config.SecondRuntimeDirectory, config.PersistentMarkerDirectory} {
		markers, globErr := filepath.Glob(filepath.Join(directory, "*", "marker-*"))
		require.NoError(t, globErr)
		require.Len(t, markers, 1)
		require.ErrorContains(t, err, markers[0])
		require.NoError(t, os.Remove(markers[0]))
	}
	restartNode(t, config)
}

func TestSecondMarkerAloneRevealsAStaleCopy(t *testing.T) {
	config := restoreStaleVolume(t)
	require.NoError(t, os.RemoveAll(config.PersistentMarkerDirectory))
	for range 2 { // A refusal keeps the marker.
		_, err := Start(config)
		require.ErrorIs(t, err, multiraft.ErrLostEntries)
		require.ErrorContains(t, err, config.SecondRuntimeDirectory)
	}
}

func TestCloneWithItsOwnRuntimeDirectorySharesNoMarker(t *testing.T) {
	config := restoreStaleVolume(t)
	config.RuntimeDirectory = t.TempDir()
	restartNode(t, config)
}

func TestSingleNodeRefusesStaleCopyAfterAReboot(t *testing.T) {
	config := restoreStaleVolume(t)
	require.NoError(t, os.RemoveAll(config.SecondRuntimeDirectory))
	for range 2 { // A refusal keeps the marker.
		_, err := Start(config)
		require.ErrorIs(t, err, multiraft.ErrLostEntries)
		require.ErrorContains(t, err, config.PersistentMarkerDirectory)
	}
}

// See journal/bug-stale-single-node-after-reboot.md.
func TestSingleNodeRefusesStaleCopyWithoutAnyMarker(t *testing.T) {
	config := restoreStaleVolume(t)
	require.NoError(t, os.RemoveAll(config.SecondRuntimeDirectory))
	require.NoError(t, os.RemoveAll(config.PersistentMarkerDirectory))
	var violation error
	if server, err := Start(config); err == nil {
		violation = errors.New("the node has started on a stale copy")
		require.NoError(t, server.Close())
	} else {
		require.ErrorIs(t, err, multiraft.ErrLostEntries)
	}
	knownbug.Expect(t, violation)
}
