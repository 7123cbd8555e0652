package engine

import (
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/diskspace"
	"github.com/primakv/primakv/internal/volume"
	"github.com/primakv/primakv/test/diskfault/smalldisk"
)

const (
	smallDiskSize = 128 * mebibyte
	// smallDiskKeyCount values of 4 KiB fill more than half of the disk, so that no compaction can rewrite them all.
	smallDiskKeyCount = 20_000
)

func loadSmallDisk(t *testing.T, reclaimDelay time.Duration) (*Pebble, *smalldisk.FS) {
	t.Parallel()
	directory := t.TempDir()
	disk := smalldisk.New(directory, smallDiskSize)
	opened, err := volume.Open(disk, directory, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	engine := openEngine(t, PebbleConfig{Directory: directory, Volume: opened, reclaimDelay: reclaimDelay})
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	const batchKeyCount = 500
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 4<<10)
	for firstIndex := 0; firstIndex < smallDiskKeyCount; firstIndex += batchKeyCount {
		writeFlushed(engine, batchKeyCount, func(batch Batch, index int) {
			_, _ = random.Read(value)
			batch.Set(formatReclaimKey(firstIndex+index), value)
		})
		require.Eventually(t, func() bool { return !engine.scheduler.isMakingProgress() }, time.Minute, time.Millisecond)
	}
	return engine, disk
}

// deleteEvenKeys writes one table, which overlaps all others.
func deleteEvenKeys(engine *Pebble) {
	writeFlushed(engine, smallDiskKeyCount/2, func(batch Batch, index int) { batch.Delete(formatReclaimKey(2 * index)) })
}

func TestReclaimNeedsLessFreeSpaceThanItsRange(t *testing.T) {
	engine, disk := loadSmallDisk(t, time.Millisecond)
	loadedSize := measureTables(engine)
	disk.SetCapacity(int64(loadedSize) + 28*mebibyte)
	deleteEvenKeys(engine)
	require.Eventually(t, func() bool { return measureTables(engine) < loadedSize/10*6 }, time.Minute, time.Millisecond)
}

func TestCompactionThatDoesNotFitFailsAlone(t *testing.T) {
	engine, disk := loadSmallDisk(t, time.Hour)
	disk.SetCapacity(int64(measureTables(engine)) + 3*mebibyte)
	require.NoError(t, os.Remove(filepath.Join(engine.config.Directory, volume.BallastFileName)))
	require.Eventually(t, func() bool { return engine.config.Volume.GetSpace().FreeBytes < 4*mebibyte }, time.Minute, time.Millisecond)
	deleteEvenKeys(engine)
	space, ended := getSpaceRegion(1), make(chan error, 1)
	go func() { ended <- engine.db.Compact(t.Context(), space.start, space.end, false) }() // It may wait behind an automatic one.
	require.Eventually(t, engine.scheduler.hasLastFailed.Load, time.Minute, time.Millisecond)
	disk.SetCapacity(2 * smallDiskSize)
	err := <-ended
	require.True(t, err == nil || lacksCompactionSpace(err), "%v", err)
	require.Eventually(t, func() bool { return engine.db.Compact(t.Context(), space.start, space.end, false) == nil }, time.Minute, time.Millisecond)
	for index := range smallDiskKeyCount {
		_, found := engine.Space(1).Get(formatReclaimKey(index), nil)
		require.Equal(t, index%2 == 1, found, "key %d", index)
	}
}

// loadLastLevelOfAmpleDisk returns an engine with the table sizes of a small disk, and the size of its tables.
func loadLastLevelOfAmpleDisk(t *testing.T) (*Pebble, *smalldisk.FS, uint64) {
	engine, disk := loadSmallDisk(t, time.Millisecond)
	space := getSpaceRegion(1)
	disk.SetCapacity(4 * smallDiskSize)
	require.Eventually(t, func() bool { return diskspace.GetLevel(engine.config.Volume.GetSpace()) == diskspace.Ample }, time.Minute, time.Millisecond)
	require.NoError(t, engine.db.Compact(t.Context(), space.start, space.end, false))
	return engine, disk, measureTables(engine)
}

func TestFullDiskRemovesOverwrittenValuesWithoutFurtherWrites(t *testing.T) {
	for name, capacity := range map[string]int64{"critical": smallDiskSize, "full": 180 * mebibyte} {
		t.Run(name, func(t *testing.T) {
			engine, disk, loadedSize := loadLastLevelOfAmpleDisk(t)
			random, value := rand.NewChaCha8([32]byte{1}), make([]byte, 4<<10)
			for offset := range 8 {
				writeFlushed(engine, smallDiskKeyCount/40, func(batch Batch, index int) {
					_, _ = random.Read(value)
					batch.Set(formatReclaimKey(40*index+offset), value)
				})
			}
			require.Eventually(t, func() bool { return !engine.scheduler.isMakingProgress() }, time.Minute, time.Millisecond)
			require.Greater(t, measureTables(engine), loadedSize+12*mebibyte)
			disk.SetCapacity(capacity)
			require.Eventually(t, func() bool { return measureTables(engine) < loadedSize+6*mebibyte }, time.Minute, time.Millisecond)
		})
	}
}

func TestFullDiskRemovesValuesThatLevel0Overwrites(t *testing.T) {
	engine, disk, loadedSize := loadLastLevelOfAmpleDisk(t)
	random, value := rand.NewChaCha8([32]byte{1}), make([]byte, 4<<10)
	writeFlushed(engine, 400, func(batch Batch, index int) {
		_, _ = random.Read(value)
		batch.Set(formatReclaimKey(index), value)
	})
	require.Eventually(t, func() bool { return !engine.scheduler.isMakingProgress() }, time.Minute, time.Millisecond)
	require.Greater(t, measureTables(engine), loadedSize+mebibyte)
	disk.SetCapacity(smallDiskSize)
	require.Eventually(t, func() bool { return measureTables(engine) < loadedSize+mebibyte/2 }, time.Minute, time.Millisecond)
}
