package server

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/multiraft"
)

func TestSingleNodeRefusesStaleCopyAtItsUpgradeFromMarkerVersion1(t *testing.T) {
	const slotSize, secondRecordOffset, lastEntryOffset = 192, 80, 24
	config := createStoppedNode(t, 1)
	paths, err := filepath.Glob(filepath.Join(config.RuntimeDirectory, "*", "marker-v2-*"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(paths[0]))
	legacy := make([]byte, 2*slotSize) // Those releases store a slot for each group.
	slot := legacy[slotSize:]
	binary.NativeEndian.PutUint64(slot, 7) // The second record is complete.
	binary.NativeEndian.PutUint64(slot[secondRecordOffset+lastEntryOffset:], 9)
	binary.NativeEndian.PutUint64(slot[secondRecordOffset+lastEntryOffset+8:], 1000)
	require.NoError(t, os.WriteFile(strings.Replace(paths[0], "marker-v2-", "marker-v1-", 1), legacy, 0o600))

	for range 2 {
		_, err = Start(config)
		require.ErrorIs(t, err, multiraft.ErrLostEntries)
		require.ErrorContains(t, err, "group 1 has lost entry 1000 of term 9")
	}
	require.ErrorContains(t, err, paths[0])
	require.NoError(t, os.Remove(paths[0]))
	restartNode(t, config)
}
