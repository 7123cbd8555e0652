package engine

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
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
	return loadLargeDiskWithMemory(t, minMemoryLimit)
}

func loadLargeDiskWithMemory(t *testing.T, memoryLimit int64) (*Pebble, *smalldisk.FS) {
	t.Parallel()
	directory := t.TempDir()
	disk := smalldisk.New(directory, 100<<30)
	opened, err := volume.Open(disk, directory, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	engine := openEngine(t, PebbleConfig{Directory: directory, Volume: opened, MemoryLimit: memoryLimit, reclaimDelay: time.Millisecond})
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

// reclaimEarlierDeletions deletes one key in deletionInterval, and then fills the disk. It returns
// an error unless the tables lose 4/5 of the deleted values.
func reclaimEarlierDeletions(t *testing.T, memoryLimit int64, deletionInterval int) error {
	engine, disk := loadLargeDiskWithMemory(t, memoryLimit)
	loadedSize := measureTables(engine)
	engine.scheduler.isEnabled.Store(false)
	writeFlushed(engine, smallDiskKeyCount/deletionInterval, func(batch Batch, index int) {
		batch.Delete(formatReclaimKey(deletionInterval * index))
	})
	limitFreeSpace(t, engine, disk, 28*mebibyte)
	engine.scheduler.enable()
	return waitForReclaim(t, engine, loadedSize-loadedSize/uint64(deletionInterval)/5*4, 1)
}

// A table of deletions overlaps about ten times the size of a table, which follows the memory limit.
func TestReclaimFitsTheBallastForEarlierDeletionsOverSmallTables(t *testing.T) {
	require.NoError(t, reclaimEarlierDeletions(t, minMemoryLimit, 2))
}

func TestReclaimFitsTheBallastForDeletionsFromBeforeTheDiskFilled(t *testing.T) {
	knownbug.Expect(t, reclaimEarlierDeletions(t, 1280*mebibyte, 5))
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

// reclaimBesideFailingCompactions deletes space 1's keys beside 12 compactions of level 0 that do not fit. It returns
// an error if these fail three times each before the deletions leave the tables.
func reclaimBesideFailingCompactions(t *testing.T, memoryLimit int64) error {
	const spaceCount SpaceID = 12
	engine, disk := loadLargeDiskWithMemory(t, memoryLimit)
	writeToSpaces := func(key string, value []byte) {
		for id := range spaceCount {
			batch := engine.Space(2 + id).NewBatch()
			batch.Set([]byte(key), value)
			batch.Commit()
		}
		engine.Flush()
	}
	// These tables separate the compactions but are no inputs, which Pebble would avoid after a failure.
	writeToSpaces("separator", nil)
	require.NoError(t, engine.db.Compact(t.Context(), getSpaceRegion(2).start, getSpaceRegion(1+spaceCount).end, false))
	engine.scheduler.isEnabled.Store(false)
	largeValue := make([]byte, 4*mebibyte)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(largeValue)
	writeToSpaces("key", nil)
	writeToSpaces("key", largeValue)
	loadedSize := measureTables(engine)
	limitFreeSpace(t, engine, disk, 9*mebibyte)
	writeFlushed(engine, smallDiskKeyCount, func(batch Batch, index int) { batch.Delete(formatReclaimKey(index)) })
	engine.scheduler.enable()
	return waitForReclaim(t, engine, loadedSize-10*mebibyte, 3*int64(spaceCount))
}

func TestReclaimRunsBesideTwelveCompactionsThatDoNotFit(t *testing.T) {
	require.NoError(t, reclaimBesideFailingCompactions(t, 128*mebibyte))
}

func TestReclaimRunsBesideMoreFailingCompactionsThanMayWait(t *testing.T) {
	knownbug.ExpectRace(t, reclaimBesideFailingCompactions(t, minMemoryLimit))
}

func TestSuspendedCompactionReleasesTheObsoleteTablesOfAFullDisk(t *testing.T) {
	engine, disk := loadLargeDisk(t)
	engine.scheduler.isEnabled.Store(false)
	for range 3 {
		setKey(engine.Space(2), "key")
		engine.Flush()
	}
	space := getSpaceRegion(2)
	table := engine.listLevels(pebble.WithKeyRangeFilter(space.start, space.end))[0][0]
	path := filepath.Join(engine.config.Directory, getTableName(table.BackingSSTNum))
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, flipBitAt(10)(data), 0o600))
	engine.scheduler.enable()
	require.Eventually(t, func() bool { return engine.splitKeys.Load() != nil }, time.Minute, time.Millisecond, "no compaction is suspended")

	disk.SetCapacity(int64(measureTables(engine)) + 28*mebibyte)
	require.Eventually(t, engine.isDiskFull, time.Minute, time.Millisecond)
	engine.DropSpace(1)
	require.Eventually(t, func() bool { return engine.config.Volume.GetSpace().FreeBytes > 100*mebibyte }, time.Minute, time.Millisecond,
		"the tables of the dropped space still occupy the disk")
	require.Error(t, engine.GetDamage(2))
	overwriteKeys(t, engine)
}
