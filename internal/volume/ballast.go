package volume

import (
	"errors"
	"os"
)

const (
	// BallastFileName is the ballast in a data directory. Its content is never read.
	BallastFileName = "BALLAST"

	maxBallastSize = 1 << 30
	// ballastStep is the granularity of the target size.
	ballastStep = 1 << 20
	// ballastSlack stays available while the ballast grows, so that most writes succeed at their first attempt.
	ballastSlack = 4 << 20
	// releaseOverhead covers the blocks and the file system metadata that a write needs beyond its bytes.
	releaseOverhead = 64 << 10
	// startBallastSize is kept for the files that a start writes, mainly the manifest of the engine.
	startBallastSize = 2 << 20
)

// ballast is a file that only occupies space. Its size is read at each use, because an operator may delete it.
type ballast struct {
	path      string
	hasFailed bool // The last allocation has failed, for another reason than a lack of space.
}

func (b *ballast) getSize() int64 {
	info, err := os.Stat(b.path)
	if err != nil {
		return 0
	}
	return info.Size()
}

// adjust moves the size toward a third of reserveBytes, as far as availableBytes allow. It returns only the first of consecutive errors.
func (b *ballast) adjust(reserveBytes, availableBytes int64) error {
	size := b.getSize()
	target := min(reserveBytes/3, maxBallastSize) / ballastStep * ballastStep
	var err error
	if reachable := min(target, (size+availableBytes-ballastSlack)/ballastStep*ballastStep); reachable > size {
		err = b.grow(size, reachable)
	} else if size > target+ballastStep {
		err = os.Truncate(b.path, target)
	}
	hadFailed := b.hasFailed
	if b.hasFailed = err != nil && !IsOutOfSpace(err); b.hasFailed && !hadFailed {
		return err
	}
	return nil
}

func (b *ballast) grow(size, target int64) error {
	file, err := os.OpenFile(b.path, os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(allocateRange(file, size, target-size), file.Close())
}

// release frees the space for a write of size bytes and no more, because another program may take the excess. It
// returns false if it has freed nothing.
func (b *ballast) release(size int64, hasStarted bool) bool {
	current, minSize := b.getSize(), int64(0)
	if hasStarted {
		minSize = startBallastSize
	}
	return current > minSize && os.Truncate(b.path, max(current-size-releaseOverhead, minSize)) == nil
}
