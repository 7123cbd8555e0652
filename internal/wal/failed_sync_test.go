package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/durable"
)

// cleanPageFS models Linux after a failed sync of the manifest: reads return its new content, but
// no sync persists that content until it is written again.
type cleanPageFS struct{ vfs.FS }

type cleanPageFile struct {
	vfs.File
	isDirty bool
}

func (f cleanPageFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	if err != nil || f.PathBase(path) != manifestFileName {
		return file, err
	}
	return &cleanPageFile{File: file}, nil
}

func (f *cleanPageFile) WriteAt(data []byte, offset int64) (int, error) {
	f.isDirty = true
	return f.File.WriteAt(data, offset)
}

func (f *cleanPageFile) SyncData() error {
	if !f.isDirty {
		return nil
	}
	return f.File.SyncData()
}

func TestOpenRewritesManifestAfterFailedSync(t *testing.T) {
	disk := vfs.NewCrashableMem()
	config := Config{Directory: "log", FileSystem: disk, segmentSize: testSegmentSize}
	log := openLog(t, config)
	path := log.getPath(manifestFileName)
	oldManifest, err := durable.ReadFile(disk, path)
	require.NoError(t, err)
	records := []memoryRecord{{firstPosition, make([]byte, testSegmentSize)}}
	log.Append(records[0].data)
	waitForSync(log)
	require.NoError(t, log.Close())

	// The manifest that lists the second segment is only in the page cache.
	require.NoError(t, durable.WriteFile(disk, path, oldManifest))
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(log.manifest.encode(), 0)
	require.NoError(t, err)
	require.NoError(t, file.Close())

	config.FileSystem = cleanPageFS{disk}
	log = openLog(t, config)
	records = append(records, appendSyncedRecords(log, 2)...)
	config.FileSystem = disk.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, log.Close())

	log = openLog(t, config)
	require.Equal(t, records, replayAll(log))
	require.NoError(t, log.Close())
}
