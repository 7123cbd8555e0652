package engine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A read of a table that fails with EIO is damage of that table, on every path. Unlike wrong bytes, it may be
// transient, so the damage ends once the same read succeeds, and it never counts as ErrCorrupt.

const readRetryInterval = time.Second

// readError is a read of a table that has failed with EIO.
type readError struct {
	path   string
	offset int64
	size   int // 0 if opening the table has failed.
	cause  error
}

func (e *readError) Error() string { return e.cause.Error() }

func (e *readError) Unwrap() error { return e.cause }

// Is makes Pebble report the table's key range, as it does after a checksum mismatch.
func (e *readError) Is(target error) bool { return target == pebble.ErrCorruption }

func isReadError(err error) bool {
	_, found := errors.AsType[*readError](err)
	return found
}

func wrapReadError(err error, path string, offset int64, size int) error {
	if errors.Is(err, syscall.EIO) {
		return &readError{path: path, offset: offset, size: size, cause: err}
	}
	return err
}

// Open returns a table whose failed reads are readErrors, and whose reads verify the checksums of blocks.
func (f checkedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	// Pebble cannot open with a damaged options file, and rewrites it at each opening. It reads from it only the log directory and
	// the names of the comparer and the merger, which the engine never changes.
	if strings.HasPrefix(filepath.Base(path), "OPTIONS-") {
		return vfs.NewMemFile(nil), nil
	}
	if filepath.Ext(path) != tableExtension {
		return f.FS.Open(path, options...)
	}
	releaseSlot := f.engine.tableSlots.acquire()
	file, err := f.FS.Open(path, options...)
	if err != nil {
		releaseSlot()
		return nil, wrapReadError(err, path, 0, 0)
	}
	return readableTable{File: file, path: path, releaseSlot: releaseSlot}, nil
}

type readableTable struct {
	vfs.File
	path        string
	releaseSlot func()
}

func (t readableTable) Close() error {
	defer t.releaseSlot()
	return t.File.Close()
}

func (t readableTable) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := t.File.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) { // Pebble reads only within the size that the table had when it was opened.
		return count, fmt.Errorf("%w: %s ends before offset %d", pebble.ErrCorruption, filepath.Base(t.path), offset+int64(len(buffer)))
	}
	if err != nil {
		return count, wrapReadError(err, t.path, offset, len(buffer))
	}
	return count, verifyBlockChecksum(buffer, t.path, offset)
}

// retryReadsAfterDamage sets no timer while no read error is pending.
func (p *Pebble) retryReadsAfterDamage(ctx context.Context) {
	for {
		select {
		case <-p.damageSignal:
		case <-ctx.Done():
			return
		}
		if sleep(ctx, readRetryInterval) == nil && p.retryFailedReads() {
			signal(p.damageSignal)
		}
	}
}

// retryFailedReads ends the damage of each space whose failed read now succeeds, and reports whether any still fails.
func (p *Pebble) retryFailedReads() (isAnyFailing bool) {
	for _, id := range p.listDamagedSpaces() {
		failed, found := errors.AsType[*readError](p.GetDamage(id))
		switch {
		case !found:
		case p.isReadStillFailing(failed):
			isAnyFailing = true
		default:
			p.config.Logger.Info("a table is readable again", "path", failed.path)
			p.removeDamage(id)
			signal(p.scrubSignal) // Only the first error of a space is recorded.
		}
	}
	return isAnyFailing
}

// isReadStillFailing is false for a table that has been deleted.
func (p *Pebble) isReadStillFailing(failed *readError) bool {
	file, err := p.config.fileSystem.Open(failed.path)
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	defer file.Close()
	count, _ := file.ReadAt(make([]byte, failed.size), failed.offset)
	return count < failed.size
}

// signal does not block. channel has a capacity of 1.
func signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
