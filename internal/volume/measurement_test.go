package volume

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/diskspace"
	"github.com/primakv/primakv/test/diskfault/smalldisk"
)

// fixedUsageFS reports usage, whatever it stores.
type fixedUsageFS struct {
	vfs.FS
	usage vfs.DiskUsage
}

func (f fixedUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) { return f.usage, nil }

// inodelessFS has free blocks, but can create no file.
type inodelessFS struct{ vfs.FS }

func (inodelessFS) Create(string, vfs.DiskWriteCategory) (vfs.File, error) {
	return nil, syscall.ENOSPC
}

func waitForBallast(t *testing.T, v *Volume, minSize int64) {
	require.Eventually(t, func() bool { return v.ballast.getSize() >= minSize }, time.Minute, time.Millisecond)
}

func TestFileSystemWithoutASizeHasNoLimit(t *testing.T) {
	v := openVolume(t, fixedUsageFS{FS: vfs.Default}, t.TempDir())
	require.Equal(t, diskspace.Ample, diskspace.GetLevel(v.GetSpace()))
	require.NoError(t, writeFile(v, "table", CompactionCategory, make([]byte, 1<<20)))
	usage, err := v.FileSystem().GetDiskUsage(v.directory)
	require.NoError(t, err)
	require.Greater(t, usage.AvailBytes, uint64(1<<40))
}

func TestWriteThatFailsBesideFreeBlocksReportsAFullDiskAndEndsAtAStop(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	disk := inodelessFS{smalldisk.New(directory, testCapacity)}
	v := openVolume(t, disk, directory)
	v.MarkStarted()
	waitForBallast(t, v, 21<<20)
	result := make(chan error, 1)
	go func() { result <- writeFile(v, "log", vfs.WriteCategoryUnspecified, nil) }()
	require.Eventually(t, func() bool { return diskspace.GetLevel(v.GetSpace()) == diskspace.Exhausted }, time.Minute, time.Millisecond)
	v.StopWaiting()
	require.ErrorIs(t, <-result, syscall.ENOSPC)
	waitForBallast(t, v, 21<<20)
	require.ErrorIs(t, writeFile(openVolume(t, disk, directory), "manifest", vfs.WriteCategoryUnspecified, nil), syscall.ENOSPC, "a start fails")
}

func TestRefusedBallastRevealsAQuota(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	v := openVolume(t, smalldisk.New(directory, 8<<30), directory)
	waitForBallast(t, v, 21<<20)
	var quota atomic.Int64
	quota.Store(40 << 20)
	v.mutex.Lock()
	v.ballast.allocate = func(file *os.File, offset, length int64) error {
		if offset+length > quota.Load() {
			return syscall.EDQUOT
		}
		return allocateRange(file, offset, length)
	}
	v.mutex.Unlock()
	v.TrackLog(func() uint64 { return 30 << 20 })
	require.Eventually(t, func() bool { return v.GetSpace().FreeBytes == 40<<20-ballastSlack }, time.Minute, time.Millisecond)
	quota.Store(1 << 30)
	require.Eventually(t, func() bool { return diskspace.GetLevel(v.GetSpace()) == diskspace.Ample }, time.Minute, time.Millisecond)
	require.EqualValues(t, 51<<20, v.ballast.getSize(), "it holds a third of the base reserve, and the log")
}

func TestBallastThatCannotBeTruncatedIsDeleted(t *testing.T) {
	v, _ := startFullVolume(t)
	v.mutex.Lock()
	v.ballast.truncate = func(string, int64) error { return syscall.EDQUOT }
	v.mutex.Unlock()
	v.StopWaiting()
	require.NoError(t, writeFile(v, "log", vfs.WriteCategoryUnspecified, make([]byte, 1<<20)))
}

// uncountingFile fails like os.File: it writes the bytes below limit, and returns a count of 0. Each failure raises limit.
type uncountingFile struct {
	vfs.File
	limit, writtenBytes int64
}

func (f *uncountingFile) WriteAt(data []byte, offset int64) (int, error) {
	size := min(int64(len(data)), f.limit-offset)
	if f.writtenBytes += size; size < int64(len(data)) {
		f.limit += 1 << 20
		return 0, syscall.ENOSPC
	}
	return len(data), nil
}

func TestWaitingWriteRepeatsOnlyItsLastPart(t *testing.T) {
	const size = 16 << 20
	v, _ := startFullVolume(t)
	target := &uncountingFile{limit: size / 2}
	count, err := (&file{File: target, volume: v}).WriteAt(make([]byte, size), 0)
	require.NoError(t, err)
	require.Equal(t, size, count)
	require.Less(t, target.writtenBytes, int64(2*size))
}

func TestSparseBallastIsAllocatedAgain(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path := filepath.Join(directory, BallastFileName)
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.Truncate(path, 21<<20))
	openVolume(t, smalldisk.New(directory, testCapacity), directory)
	require.Eventually(t, func() bool {
		var status syscall.Stat_t
		return syscall.Stat(path, &status) == nil && status.Blocks*512 >= 21<<20
	}, time.Minute, time.Millisecond)
}

func TestCapacityOmitsTheFilesOfOtherPrograms(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "table"), make([]byte, 8<<20), 0o600))
	v := openVolume(t, fixedUsageFS{vfs.Default, vfs.DiskUsage{TotalBytes: 20 << 30, AvailBytes: 2 << 20}}, directory)
	require.InDelta(t, 10<<20, v.GetCapacity(), 1<<20)
}
