package volume

import (
	"math"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/primakv/primakv/internal/diskspace"
)

// CompactionCategory is the category with which Pebble creates the output of a compaction. Such a write never waits, and
// fails just before the disk is full: Pebble then deletes the output, which returns its space to the log.
const CompactionCategory vfs.DiskWriteCategory = "pebble-compaction"

// retryWriteSize bounds the bytes that a waiting write repeats at each attempt.
const retryWriteSize = 64 << 10

// CompactionSpaceError is the failure of a compaction's write for lack of space.
type CompactionSpaceError struct{ Cause error }

func (e *CompactionSpaceError) Error() string {
	return "write the output of a compaction: " + e.Cause.Error()
}

func (e *CompactionSpaceError) Unwrap() error { return e.Cause }

// FileSystem returns the file system for all files of the directory.
func (v *Volume) FileSystem() vfs.FS { return fileSystem{FS: v.base, volume: v} }

type fileSystem struct {
	vfs.FS
	volume *Volume
}

// runWithSpace repeats operation, which needs size bytes for a file of category, while it fails for lack of space.
func (v *Volume) runWithSpace(category vfs.DiskWriteCategory, size int, operation func() error) error {
	isCompaction := category == CompactionCategory
	if isCompaction && !diskspace.HasRoomFor(v.GetSpace(), v.unmeasuredBytes.Load()+int64(size)) {
		return &CompactionSpaceError{syscall.ENOSPC}
	}
	// isStopping is read before each attempt, because an attempt that precedes the stop may have missed freed space.
	wasStopping := v.isStopping.Load()
	err := operation()
	if IsOutOfSpace(err) {
		v.failingWriteCount.Add(1)
		for v.shouldRetry(err, size, !isCompaction && !wasStopping) {
			wasStopping = v.isStopping.Load()
			err = operation()
		}
		if v.failingWriteCount.Add(-1) == 0 && err == nil {
			v.hasLoggedWait.Store(false)
		}
		v.requestMeasurement()
	}
	if v.recordWrite(size); isCompaction && IsOutOfSpace(err) {
		return &CompactionSpaceError{err}
	}
	return err
}

func (f fileSystem) openFile(category vfs.DiskWriteCategory, open func() (vfs.File, error)) (vfs.File, error) {
	opened := &file{volume: f.volume, category: category}
	err := f.volume.runWithSpace(category, 0, func() (err error) {
		opened.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

func (f fileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.volume.takePreallocatedFile(path, category) {
		return f.OpenReadWrite(path, category)
	}
	return f.openFile(category, func() (vfs.File, error) { return f.FS.Create(path, category) })
}

func (f fileSystem) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(category, func() (vfs.File, error) { return f.FS.OpenReadWrite(path, category, options...) })
}

func (f fileSystem) Rename(oldPath, newPath string) error {
	return f.volume.runWithSpace(vfs.WriteCategoryUnspecified, 0, func() error { return f.FS.Rename(oldPath, newPath) })
}

// Remove lets the ballast take the freed space before another program does.
func (f fileSystem) Remove(path string) error {
	if diskspace.GetLevel(f.volume.GetSpace()) > diskspace.Ample {
		defer f.volume.requestMeasurement()
	}
	// On btrfs, a deletion needs quota too.
	return f.volume.runWithSpace(vfs.WriteCategoryUnspecified, 0, func() error { return f.FS.Remove(path) })
}

// GetDiskUsage counts the ballast as available. Pebble limits the expansion of a compaction by the result.
func (f fileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	space := f.volume.GetSpace()
	if space == nil {
		return vfs.DiskUsage{AvailBytes: math.MaxInt64, TotalBytes: math.MaxInt64}, nil
	}
	return vfs.DiskUsage{AvailBytes: uint64(space.FreeBytes), TotalBytes: uint64(space.TotalBytes), UsedBytes: uint64(space.TotalBytes - space.FreeBytes)}, nil
}

func (f fileSystem) Unwrap() vfs.FS { return f.FS }

// file continues a partial write.
type file struct {
	vfs.File
	volume   *Volume
	category vfs.DiskWriteCategory
}

func (f *file) Write(data []byte) (writtenCount int, err error) {
	err = f.volume.runWithSpace(f.category, len(data), func() error {
		count, err := f.File.Write(data[writtenCount:])
		writtenCount += count
		return err
	})
	return writtenCount, err
}

// WriteAt continues in parts of retryWriteSize. os.File.WriteAt does not count a partial write, so each attempt repeats that.
func (f *file) WriteAt(data []byte, offset int64) (writtenCount int, err error) {
	partSize := len(data)
	err = f.volume.runWithSpace(f.category, len(data), func() error {
		for writtenCount < len(data) {
			count, err := f.File.WriteAt(data[writtenCount:min(writtenCount+partSize, len(data))], offset+int64(writtenCount))
			if writtenCount += count; err != nil {
				partSize = retryWriteSize
				return err
			}
		}
		return nil
	})
	return writtenCount, err
}
