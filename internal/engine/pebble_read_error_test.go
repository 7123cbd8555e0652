package engine

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// badSectorFS fails with EIO each read that includes a byte at offset in a table whose path ends with suffix.
type badSectorFS struct {
	vfs.FS
	suffix    string
	offset    int64 // Negative for all bytes.
	isFailing atomic.Bool
}

type badSectorFile struct {
	vfs.File
	disk *badSectorFS
}

func (f *badSectorFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil || filepath.Ext(path) != tableExtension || !strings.HasSuffix(path, f.suffix) {
		return file, err
	}
	return badSectorFile{file, f}, nil
}

func (f badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if bad := f.disk.offset; f.disk.isFailing.Load() && (bad < 0 || offset <= bad && bad < offset+int64(len(buffer))) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func (f damageFixture) copyWithBadSector(t *testing.T, suffix string, offset int64) (PebbleConfig, *badSectorFS) {
	config := f.damageCopy(t, nil)
	disk := &badSectorFS{FS: config.fileSystem, suffix: suffix, offset: offset}
	config.fileSystem = disk
	return config, disk
}

func TestBadSectorIsDamageOfItsSpace(t *testing.T) {
	fixture := newDamageFixture(t)
	table := fixture.findTable(t, encodeKey(1, []byte("key")))
	for offset := int64(table.Size) - 1; offset >= 0; offset -= 29 {
		config, disk := fixture.copyWithBadSector(t, fmt.Sprint(table.BackingSSTNum, tableExtension), offset)
		disk.isFailing.Store(true)
		engine := openEngine(t, config)
		found := false
		err := CatchDamage(func() { _, found = engine.Space(1).Get([]byte("key"), nil) })
		require.True(t, found || err != nil, "offset %d hides the key", offset)
		if err != nil {
			require.ErrorIs(t, engine.GetDamage(1), syscall.EIO, "offset %d", offset)
			engine.retryFailedReads()
			require.Error(t, engine.GetDamage(1), "offset %d", offset)
		}
		for range 4 { // These start a compaction of the table.
			setKey(engine.Space(1), "key")
			engine.Flush()
		}
		requireIntactSpaces(t, engine, 0, 2)
		require.NoError(t, engine.Close())
	}
}

func TestScrubFindsBadSector(t *testing.T) {
	t.Parallel()
	fixture := newDamageFixture(t)
	table := fixture.findTable(t, encodeKey(1, []byte("key")))
	config, disk := fixture.copyWithBadSector(t, fmt.Sprint(table.BackingSSTNum, tableExtension), 0)
	disk.isFailing.Store(true)
	engine := openEngine(t, config)
	require.Eventually(t, func() bool { return engine.GetDamage(1) != nil }, time.Minute, time.Millisecond)
	require.NoError(t, engine.Close())
}

func TestDamageEndsWhenFailedReadSucceeds(t *testing.T) {
	t.Parallel()
	config, disk := newDamageFixture(t).copyWithBadSector(t, "", -1)
	engine := openEngine(t, config)
	disk.isFailing.Store(true)
	require.Error(t, CatchDamage(func() { engine.Space(1).Get([]byte("key"), nil) }))
	require.ErrorIs(t, engine.GetDamage(1), syscall.EIO)
	disk.isFailing.Store(false)
	require.Eventually(t, func() bool { return engine.GetDamage(1) == nil && engine.GetDamage(2) == nil }, time.Minute, time.Millisecond)
	requireIntactSpaces(t, engine, 0, 1, 2)
	require.NoError(t, engine.Close())
}

// ErrCorrupt would make the node move an intact store aside.
func TestReadErrorsAtOpenAreNotCorruption(t *testing.T) {
	config, disk := newDamageFixture(t).copyWithBadSector(t, "", -1)
	disk.isFailing.Store(true)
	_, err := OpenPebble(config)
	require.ErrorIs(t, err, syscall.EIO)
	require.NotErrorIs(t, err, ErrCorrupt)

	disk.isFailing.Store(false)
	engine := openEngine(t, config)
	requireIntactSpaces(t, engine, 0, 1, 2)
	require.NoError(t, engine.Close())
}

// The sender of a snapshot reads the replica's state, which is mirrored, while the node runs.
func TestReadErrorInMirroredTableInterruptsOnlyItsReader(t *testing.T) {
	config, disk := newDamageFixture(t).copyWithBadSector(t, "", -1)
	engine := openEngine(t, config)
	disk.isFailing.Store(true)
	setKey(engine.Space(1), fixtureKeys[0])
	engine.Flush() // The new tables cannot enter the block cache.
	found := false
	readState := func() {
		view := engine.NewView(1)
		defer view.Close()
		iterator := view.NewIterator([]byte(fixtureKeys[0]), []byte{1})
		defer iterator.Close()
		found = iterator.First()
	}
	require.ErrorIs(t, CatchDamage(readState), syscall.EIO)

	disk.isFailing.Store(false)
	// A read may share the result of a concurrent opening of the table, which has failed.
	require.Eventually(t, func() bool { return CatchDamage(readState) == nil && found }, time.Minute, time.Millisecond)
	require.NoError(t, engine.Close())
}
