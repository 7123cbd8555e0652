package wal

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/durable"
)

func TestTruncationCheckDetectsLostRecordAfterProcessKill(t *testing.T) {
	config := Config{Directory: t.TempDir()}
	log := openLog(t, config)
	log.EnableTruncationCheck()
	records := appendSyncedRecords(log, 5)
	waitForSync(log) // The writer is idle afterward.
	image := t.TempDir()
	require.NoError(t, os.CopyFS(image, os.DirFS(config.Directory)))
	require.NoError(t, log.Close())

	path := listSegmentPaths(t, image)[0]
	require.NoError(t, os.Truncate(path, int64(records[4].position-firstPosition)+headerSize/2))
	truncated, err := os.ReadFile(path)
	require.NoError(t, err)
	_, err = Open(Config{Directory: image})
	require.ErrorIs(t, err, ErrCorrupt)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, truncated, actual)
}

func TestTruncationCheckDetectsLostRecordAfterPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	log := openLog(t, Config{Directory: "log", FileSystem: disk})
	log.EnableTruncationCheck()
	records := appendSyncedRecords(log, 5)
	waitForSync(log)
	image := disk.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, log.Close())

	path := image.PathJoin("log", formatSegmentName(firstPosition))
	content, err := durable.ReadFile(image, path)
	require.NoError(t, err)
	require.NoError(t, durable.WriteFile(image, path, content[:records[2].position-firstPosition]))
	_, err = Open(Config{Directory: "log", FileSystem: image})
	require.ErrorIs(t, err, ErrCorrupt)
}
