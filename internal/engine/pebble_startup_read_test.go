package engine

import (
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// transientErrorFS fails with EIO the reads of tables whose ordinal numbers, from 1, are in [first, first+count).
type transientErrorFS struct {
	vfs.FS
	first, count int64
	readCount    atomic.Int64
}

type transientErrorFile struct {
	vfs.File
	disk *transientErrorFS
}

func (f *transientErrorFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil || filepath.Ext(path) != tableExtension {
		return file, err
	}
	return transientErrorFile{file, f}, nil
}

func (f transientErrorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if number := f.disk.readCount.Add(1); number >= f.disk.first && number < f.disk.first+f.disk.count {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

// readMetadata opens an engine, reads what a starting node reads, and returns the failure that would stop the node.
func readMetadata(t *testing.T, config PebbleConfig) (err error) {
	engine, err := OpenPebble(config)
	if err != nil {
		return err
	}
	defer func() {
		if failure := recover(); failure != nil {
			err = failure.(error)
		}
		require.NoError(t, engine.Close())
	}()
	for id := range SpaceID(3) {
		require.NotErrorIs(t, engine.GetDamage(id), ErrMetadataLost)
		_, found := engine.Space(id).Get([]byte(fixtureKeys[0]), nil)
		require.True(t, found, "space %d", id)
	}
	return nil
}

func TestTransientReadErrorsAtTheStartLoseNoMetadata(t *testing.T) {
	fixture := newDamageFixture(t)
	for _, count := range []int64{1, 3, 1000} {
		for first, isReached := int64(1), true; isReached; first++ {
			config := fixture.damageCopy(t, nil)
			intact := config
			disk := &transientErrorFS{FS: config.fileSystem, first: first, count: count}
			config.fileSystem = disk
			if err := readMetadata(t, config); err != nil {
				require.ErrorIs(t, err, syscall.EIO, "%d errors from read %d", count, first)
				require.NotErrorIs(t, err, ErrCorrupt, "%d errors from read %d", count, first)
			}
			isReached = disk.readCount.Load() >= first
			engine := openEngine(t, intact)
			requireIntactSpaces(t, engine, 0, 1, 2)
			require.NoError(t, engine.Close())
		}
	}
}
