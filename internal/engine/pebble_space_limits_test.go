package engine

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/volume"
	"github.com/primakv/primakv/test/diskfault/smalldisk"
	"github.com/primakv/primakv/test/knownbug"
)

// See journal/bug-compactions-need-free-space.md for the tests of this file.

// limitFreeSpace acts as another program that leaves freeBytes, including the ballast.
func limitFreeSpace(t *testing.T, engine *Pebble, disk *smalldisk.FS, freeBytes int64) {
	require.Eventually(t, func() bool { // Pebble deletes obsolete tables in the background.
		paths, err := filepath.Glob(filepath.Join(engine.config.Directory, "*"+tableExtension))
		return err == nil && len(paths) == len(slices.Concat(engine.listLevels()...))
	}, time.Minute, time.Millisecond)
	disk.SetCapacity(int64(measureTables(engine)) + freeBytes)
	require.NoError(t, disk.Remove(filepath.Join(engine.config.Directory, volume.BallastFileName)))
	require.Eventually(t, func() bool { return engine.config.Volume.GetSpace().FreeBytes <= freeBytes }, time.Minute, time.Millisecond)
}

// waitForReclaim returns an error if the tables still exceed maxSize after failureCount further failed compactions.
func waitForReclaim(t *testing.T, engine *Pebble, maxSize uint64, failureCount int64) error {
	failureCount += engine.db.Metrics().Compact.FailedCount
	require.Eventually(t, func() bool {
		return measureTables(engine) <= maxSize || engine.db.Metrics().Compact.FailedCount >= failureCount
	}, time.Minute, time.Millisecond)
	if size := measureTables(engine); size > maxSize {
		return fmt.Errorf("the tables have %d bytes, expected at most %d", size, maxSize)
	}
	return nil
}

// loadLargeDisk returns an engine with the table sizes of a disk of 100 GiB.
func loadLargeDisk(t *testing.T) (*Pebble, *smalldisk.FS) {
	t.Parallel()
	directory := t.TempDir()
	disk := smalldisk.New(directory, 100<<30)
	opened, err := volume.Open(disk, directory, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	engine := openEngine(t, PebbleConfig{Directory: directory, Volume: opened, reclaimDelay: time.Millisecond})
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	loadLastLevel(t, engine, smallDiskKeyCount, func(int) int { return 4 << 10 })
	return engine, disk
}

func TestReclaimFitsTheBallastOfADiskThatFillsAfterTheStart(t *testing.T) {
	engine, disk := loadLargeDisk(t)
	loadedSize := measureTables(engine)
	limitFreeSpace(t, engine, disk, 28*mebibyte)
	deleteEvenKeys(engine)
	require.NoError(t, waitForReclaim(t, engine, loadedSize/10*6, 3))
	for index := range smallDiskKeyCount {
		_, found := engine.Space(1).Get(formatReclaimKey(index), nil)
		require.Equal(t, index%2 == 1, found, "key %d", index)
	}
}

func TestReclaimFitsTheBallastForDeletionsFromBeforeTheDiskFilled(t *testing.T) {
	engine, disk := loadLargeDisk(t)
	loadedSize := measureTables(engine)
	engine.scheduler.isEnabled.Store(false)
	deleteEvenKeys(engine)
	limitFreeSpace(t, engine, disk, 28*mebibyte)
	engine.scheduler.enable()
	knownbug.Expect(t, waitForReclaim(t, engine, loadedSize/10*6, 1))
}

func TestReclaimRunsBesideALevel0CompactionThatDoesNotFit(t *testing.T) {
	const flushCount, flushedKeyCount, deletedKeyCount = 6, 750, 5000
	engine, disk := loadSmallDisk(t, time.Millisecond)
	space := getSpaceRegion(1)
	disk.SetCapacity(4 * smallDiskSize)
	require.Eventually(t, func() bool { return engine.db.Compact(t.Context(), space.start, space.end, false) == nil }, time.Minute, time.Millisecond)
	engine.scheduler.isEnabled.Store(false)
	random, value := rand.NewChaCha8([32]byte{1}), make([]byte, 4<<10)
	for offset := range flushCount {
		batch := engine.Space(2).NewBatch()
		for index := range flushedKeyCount {
			_, _ = random.Read(value)
			batch.Set(formatReclaimKey(flushCount*index+offset), value)
		}
		batch.Commit()
		engine.Flush()
	}
	loadedSize := measureTables(engine)
	limitFreeSpace(t, engine, disk, 9*mebibyte)
	writeFlushed(engine, deletedKeyCount, func(batch Batch, index int) { batch.Delete(formatReclaimKey(index)) })
	engine.scheduler.enable()
	require.NoError(t, waitForReclaim(t, engine, loadedSize-10*mebibyte, 12))
	require.Eventually(t, func() bool { return engine.config.Volume.GetSpace().FreeBytes > 15*mebibyte }, time.Minute, time.Millisecond)
}
