// Package volume measures the free space of a data directory, and keeps a full file system from failing its writes.
//
// A ballast file holds a part of the node's reserve, so that no other program can take it. A write that finds no
// space shrinks the ballast, and once that is empty, waits for space. A failed sync is never repeated, because the kernel
// may have dropped its pages.
package volume

import (
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/primakv/primakv/internal/diskspace"
	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/wire"
)

const (
	// pollInterval bounds the time until the volume notices the writes and deletions of other programs.
	pollInterval = time.Second
	// resolution is the ratio of the free space to the node's own writes that cause a measurement, and of
	// the reserve to the change that causes a walk of the directory.
	resolution = 64
	// retryInterval separates the attempts of a write that waits for space.
	retryInterval = 50 * time.Millisecond
)

// Volume is safe for concurrent use.
type Volume struct {
	base      vfs.FS
	directory string
	logger    *slog.Logger

	space                  atomic.Pointer[wire.DiskSpace]
	unmeasuredBytes        atomic.Int64 // Written since the last measurement.
	hasStarted, isStopping atomic.Bool

	mutex   sync.Mutex // Makes a change of the ballast atomic with the measurement of the free space.
	ballast ballast

	// Only measureSpace uses these.
	storedBytes, freeBytesAtWalk int64

	wakeup, stop chan struct{}
	poller       sync.WaitGroup
}

// Open measures directory, which the caller has locked, until Close. base must be the operating system's file system or wrap it.
func Open(base vfs.FS, directory string, logger *slog.Logger) (*Volume, error) {
	v := &Volume{base: base, directory: directory, logger: logger, wakeup: make(chan struct{}, 1), stop: make(chan struct{})}
	v.ballast.path = filepath.Join(directory, BallastFileName)
	if err := v.measureSpace(true); err != nil {
		return nil, err
	}
	v.poller.Go(v.pollSpace)
	return v, nil
}

// Close ends the measurements. The ballast stays for the next start.
func (v *Volume) Close() {
	close(v.stop)
	v.poller.Wait()
}

// GetSpace returns the latest measurement, which is immutable.
func (v *Volume) GetSpace() *wire.DiskSpace { return v.space.Load() }

// MarkStarted ends the node's start, in which a write may use all of the ballast, and fails instead of waiting.
func (v *Volume) MarkStarted() { v.hasStarted.Store(true) }

// StopWaiting fails the writes that wait for space, now and later.
func (v *Volume) StopWaiting() { v.isStopping.Store(true) }

func (v *Volume) pollSpace() {
	timer := time.NewTimer(pollInterval)
	reporter := levelReporter{logger: v.logger}
	for {
		isTick := false
		select {
		case <-v.stop:
			return
		case <-v.wakeup:
		case now := <-timer.C:
			timer.Reset(eventloop.GetAlignedDelay(pollInterval))
			isTick = true
			reporter.reportLevel(v.GetSpace(), now)
		}
		if err := v.measureSpace(isTick); err != nil {
			v.logger.Warn("cannot measure the free disk space", "directory", v.directory, "error", err)
		}
	}
}

func (v *Volume) requestMeasurement() {
	select {
	case v.wakeup <- struct{}{}:
	default:
	}
}

func (v *Volume) recordWrite(size int) {
	if v.unmeasuredBytes.Add(int64(size)) > v.GetSpace().FreeBytes/resolution {
		v.requestMeasurement()
	}
}

func (v *Volume) measureSpace(mayWalk bool) error {
	v.unmeasuredBytes.Store(0)
	space, err := v.adjustBallast()
	if err != nil {
		return err
	}
	change := space.FreeBytes - v.freeBytesAtWalk
	if mayWalk && max(change, -change) >= v.GetSpace().GetReserveBytes()/resolution {
		v.storedBytes, v.freeBytesAtWalk = v.measureFiles(), space.FreeBytes
	}
	space.ReserveBytes = diskspace.ComputeReserve(v.storedBytes)
	v.space.Store(space)
	return nil
}

// adjustBallast returns the total and the free bytes. It leaves the ballast unchanged until the reserve is known.
func (v *Volume) adjustBallast() (*wire.DiskSpace, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	usage, err := v.base.GetDiskUsage(v.directory)
	if err != nil {
		return nil, err
	}
	space := &wire.DiskSpace{TotalBytes: int64(usage.TotalBytes), FreeBytes: int64(usage.AvailBytes) + v.ballast.getSize()}
	if previous := v.GetSpace(); previous != nil {
		if err := v.ballast.adjust(previous.ReserveBytes, int64(usage.AvailBytes)); err != nil {
			v.logger.Warn("cannot allocate the ballast, so other programs can take the node's disk reserve", "path", v.ballast.path, "error", err)
		}
	}
	return space, nil
}

// measureFiles returns the size of the directory without the ballast. It omits the files that vanish or are unreadable.
func (v *Volume) measureFiles() (size int64) {
	_ = filepath.WalkDir(v.directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && path != v.ballast.path {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}

// IsOutOfSpace reports whether err comes from a full file system or an exceeded quota.
func IsOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// shouldRetry reports whether an operation that needs size bytes may succeed now, after it has returned err.
func (v *Volume) shouldRetry(err error, size int, mayWait bool) bool {
	if !IsOutOfSpace(err) {
		return false
	}
	v.mutex.Lock()
	isReleased := v.ballast.release(int64(size), v.hasStarted.Load())
	v.mutex.Unlock()
	v.requestMeasurement()
	if isReleased || !mayWait || !v.hasStarted.Load() || v.isStopping.Load() {
		return isReleased
	}
	time.Sleep(retryInterval)
	return true
}
