package volume

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
)

const (
	// BallastFileName is the ballast in a data directory. Its content is never read.
	BallastFileName = "BALLAST"

	// ballastStep is the granularity of the target size, and the size of each allocation: btrfs frees only whole extents.
	ballastStep = 1 << 20
	// ballastSlack stays available while the ballast grows, so that most writes succeed at their first attempt.
	ballastSlack = 4 << 20
	// releaseOverhead covers the blocks and the file system metadata that a write needs beyond its bytes.
	releaseOverhead = 64 << 10
	// startBallastSize is kept for the files that a start writes, mainly the manifest of the engine.
	startBallastSize = 2 << 20
	// statBlockSize is the unit of st_blocks, in bytes.
	statBlockSize = 512
)

// ballast is a file that only occupies space. Its size is read at each use, because an operator may delete it.
type ballast struct {
	path      string
	allocate  func(file *os.File, offset, length int64) error
	truncate  func(path string, size int64) error
	hasFailed bool // The last allocation has failed, for another reason than a lack of space.
}

func newBallast(directory string) *ballast {
	return &ballast{path: filepath.Join(directory, BallastFileName), allocate: allocateRange, truncate: os.Truncate}
}

// getSizes returns the size of the file, and the part of it that has blocks.
func (b *ballast) getSizes() (size, allocatedSize int64) {
	var status syscall.Stat_t
	if err := syscall.Stat(b.path, &status); err != nil {
		return 0, 0
	}
	return status.Size, min(status.Blocks*statBlockSize, status.Size)
}

func (b *ballast) getSize() int64 {
	size, _ := b.getSizes()
	return size
}

// discardIfSparse lets adjust replace the holes that a copy of the directory may have left.
func (b *ballast) discardIfSparse() error {
	if size, allocatedSize := b.getSizes(); allocatedSize < size {
		return b.shrink(0)
	}
	return nil
}

// adjust moves the size toward target, as far as availableBytes allow. isRefused means that the file system has denied
// some of those, as a quota does. It returns only the first of consecutive other errors.
func (b *ballast) adjust(target, availableBytes int64) (isRefused bool, err error) {
	size := b.getSize()
	target = target / ballastStep * ballastStep
	if reachable := min(target, (size+availableBytes-ballastSlack)/ballastStep*ballastStep); reachable > size {
		err = b.grow(size, reachable)
	} else if size > target+target/4 { // The target follows the log, which shrinks at each release.
		err = b.shrink(target)
	}
	hadFailed := b.hasFailed
	if b.hasFailed = err != nil && !IsOutOfSpace(err); b.hasFailed && !hadFailed {
		return false, err
	}
	return IsOutOfSpace(err), nil
}

// grow returns ballastSlack after a failure, since a quota does not show how much is available.
func (b *ballast) grow(size, target int64) error {
	file, err := os.OpenFile(b.path, os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	for end := size; end < target; {
		length := ballastStep - end%ballastStep
		if err := b.allocate(file, end, length); err != nil {
			return errors.Join(err, file.Close(), b.shrink(max(end-ballastSlack, size)))
		}
		end += length
	}
	return file.Close()
}

// shrink frees at least the bytes above size. At its quota, btrfs refuses a truncation, and permits only a deletion.
func (b *ballast) shrink(size int64) error {
	err := b.truncate(b.path, size)
	if IsOutOfSpace(err) {
		return os.Remove(b.path)
	}
	return err
}

// ReleaseBallast frees the space for one empty file in directory, before Open. It returns false if it has freed nothing.
func ReleaseBallast(directory string) bool { return newBallast(directory).release(0, false) }

// release frees the space for a write of size bytes and no more, because another program may take the excess. It
// returns false if it has freed nothing.
func (b *ballast) release(size int64, hasStarted bool) bool {
	current, minSize := b.getSize(), int64(0)
	if hasStarted {
		minSize = startBallastSize
	}
	return current > minSize && b.shrink(max(current-size-releaseOverhead, minSize)) == nil
}
