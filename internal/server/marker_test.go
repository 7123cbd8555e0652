package server

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/recovery"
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
	require.Equal(t, []byte{0, 7, 0}, second.data[:3])
	require.NoError(t, second.close())
}

func TestMarkerFileGetsTheSlotsForSplitsOnlyAtTheFinalization(t *testing.T) {
	const groupCount, lastGroup = 3, keyspace.MaxShardCount
	entry := recovery.Position{Term: 2, Index: 9}
	directory, err := openDataDirectory(t.TempDir())
	require.NoError(t, err)
	defer directory.lock.Close()
	s := &Server{config: Config{RuntimeDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}, directory: directory}
	requireSlotCount := func(expected int) {
		t.Helper()
		info, err := s.marker.Load().file.Stat()
		require.NoError(t, err)
		require.EqualValues(t, expected*markerSlotSize, info.Size())
	}
	marker := s.openMarker("cluster", 1, groupCount)
	marker.SetDurableEntry(1, entry)
	requireSlotCount(groupCount) // The previous release clears any other size.

	s.raiseDirectoryVersion(clusterversion.Version6)
	require.NoError(t, s.marker.Load().close())
	marker = s.openMarker("cluster", 1, groupCount)
	s.lowerDirectoryVersion(clusterversion.Version5)
	requireSlotCount(groupCount)
	require.Zero(t, marker.GetDurableEntry(lastGroup))

	s.raiseDirectoryVersion(clusterversion.Version6)
	marker.SetDurableEntry(lastGroup, entry)
	require.NoError(t, s.marker.Load().close())

	directory.version = int(clusterversion.Version5) // As on a copy from before the finalization.
	marker = s.openMarker("cluster", 1, groupCount)
	require.Equal(t, entry, marker.GetDurableEntry(1))
	require.Equal(t, entry, marker.GetDurableEntry(lastGroup))
	require.NoError(t, s.marker.Load().close())

	directory.version = int(clusterversion.Version6)
	s.openMarker("cluster", 2, groupCount) // As after a reboot.
	requireSlotCount(markerSlotCount)
	require.NoError(t, s.marker.Load().close())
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
