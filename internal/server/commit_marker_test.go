package server

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/recovery"
)

func TestCommitMarkerRevealsOnlyAStaleDirectoryAfterAReboot(t *testing.T) {
	peer := startServer(t, newConfig(t))
	config := newConfig(t)
	config.Join = []string{peer.Address()}
	otherPeer := startServer(t, config)
	config = newConfig(t)
	config.Join, config.RuntimeDirectory, config.PersistentMarkerDirectory = []string{peer.Address()}, t.TempDir(), t.TempDir()
	server := startServer(t, config)
	config.Listen = server.Address()
	initCluster(t, peer, 3)
	require.NoError(t, server.Close())
	paths, err := filepath.Glob(filepath.Join(config.PersistentMarkerDirectory, "*", "marker-*-commits"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	staleDirectory, markerPath := t.TempDir(), paths[0]
	require.NoError(t, os.CopyFS(staleDirectory, os.DirFS(config.DataDirectory)))

	for range 2 { // Each rejoin commits an entry. The first new one in the marker may be the last of the copy.
		lastIndex := readRestartMarker(t, config)
		server = startServer(t, config)
		require.Eventually(t, func() bool {
			var term, index uint64
			content, _ := os.ReadFile(markerPath) // After a failure, the wait continues.
			decodeMarkerSlot(content, &term, &index)
			return index > lastIndex
		}, time.Minute, 10*time.Millisecond)
		require.NoError(t, server.Close())
	}
	require.NoError(t, errors.Join(peer.Close(), otherPeer.Close()))

	isStaleAfterReboot := func(dataDirectory string) bool {
		rebooted := config
		rebooted.DataDirectory = dataDirectory
		require.NoError(t, os.RemoveAll(config.RuntimeDirectory))
		require.NoError(t, startServer(t, rebooted).Close())
		return readRestartMarker(t, rebooted) == math.MaxUint64
	}
	require.False(t, isStaleAfterReboot(config.DataDirectory))
	require.True(t, isStaleAfterReboot(staleDirectory))
	require.True(t, isStaleAfterReboot(staleDirectory), "the start on the stale directory has lowered the marker")
	require.False(t, isStaleAfterReboot(config.DataDirectory))

	require.NoError(t, os.WriteFile(markerPath, []byte("the slot of the metadata group is damaged"), 0o600))
	require.False(t, isStaleAfterReboot(config.DataDirectory))
}

func TestCommitMarkerEndsWithItsLastUsedSlot(t *testing.T) {
	marker := make(recovery.CommitMarker, markerSlotCount)
	marker.SetEntry(2, recovery.Position{Term: 1, Index: 5})
	require.Len(t, encodeCommitMarker(marker, 0), 3*commitMarkerSlotSize)

	marker.SetEntry(2, recovery.Position{})
	require.Len(t, encodeCommitMarker(marker, 3), 3*commitMarkerSlotSize, "the stored entry must be overwritten")
}

// readRestartMarker returns the index of the metadata group in the restart marker of the stopped node.
func readRestartMarker(t *testing.T, config Config) uint64 {
	paths, err := filepath.Glob(filepath.Join(config.RuntimeDirectory, "*", "marker-v2-*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	return (&markerFile{data: content}).getSlots().GetDurableEntry(keyspace.MetadataGroup).Index
}
