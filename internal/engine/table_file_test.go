package engine

import (
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A flush writes several small tables for each space.
func TestSmallTablesShareTheirWriteBuffer(t *testing.T) {
	const tableCount = 200
	fileSystem := checkedFS{FS: vfs.NewMem()}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range tableCount {
		file, err := fileSystem.Create("000001"+tableExtension, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write([]byte("value"))
		require.NoError(t, err)
		require.NoError(t, file.Close())
		info, err := fileSystem.Stat("000001" + tableExtension)
		require.NoError(t, err)
		require.EqualValues(t, len("value"), info.Size())
	}
	runtime.ReadMemStats(&after)
	// With the race detector, a sync.Pool drops a quarter of its items.
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(tableCount*tableBufferSize/2))
}
