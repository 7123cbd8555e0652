package server

import (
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
	s := &Server{config: Config{RuntimeDirectory: t.TempDir()}, directory: &dataDirectory{version: int(clusterversion.Latest)}}
	marker := s.openMarker("cluster", 1, groupCount)
	marker.SetDurableEntry(1, entry)
	require.Zero(t, marker.GetDurableEntry(lastGroup))
	info, err := s.marker.Load().file.Stat()
	require.NoError(t, err)
	require.EqualValues(t, groupCount*markerSlotSize, info.Size(), "the previous release clears any other size")

	s.raiseDirectoryVersion(clusterversion.Version6)
	marker.SetDurableEntry(lastGroup, entry)
	require.NoError(t, s.marker.Load().close())

	marker = s.openMarker("cluster", 1, groupCount) // As on a copy of the data directory from before the finalization.
	require.Equal(t, entry, marker.GetDurableEntry(1))
	require.Equal(t, entry, marker.GetDurableEntry(lastGroup))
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
