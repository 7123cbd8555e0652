package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/primakv/primakv/internal/durable"
)

// firstPosition leaves the zero Position to callers, to mean no record.
const firstPosition Position = 1

func (l *FileLog) recoverFiles() error {
	if err := l.openManifest(); err != nil {
		return err
	}
	l.codec = frameCodec{salt: l.manifest.salt}
	starts, err := l.listSegments()
	if err != nil {
		return err
	}
	first, last := slices.Index(starts, l.manifest.firstStart), slices.Index(starts, l.manifest.lastStart)
	if first < 0 || last < first {
		return fmt.Errorf("%w: segment %s or %s is missing", ErrCorrupt,
			formatSegmentName(l.manifest.firstStart), formatSegmentName(l.manifest.lastStart))
	}
	if err := l.openSegments(starts[first : last+1]); err != nil {
		return err
	}
	if err := l.checkUnwritten(starts[last+1:]); err != nil {
		return err
	}
	if err := l.recoverTail(l.segments[len(l.segments)-1]); err != nil {
		return err
	}
	// The previous process may have ended before its sync of the manifest, or because that sync failed.
	// The page then looks clean, so only another write makes it durable.
	if err := l.persistManifest(); err != nil {
		return err
	}
	if err := l.recoverExtent(); err != nil {
		return err
	}
	return l.removeSegments(slices.Concat(starts[:first], starts[last+1:]))
}

func (l *FileLog) openManifest() error {
	path := l.getPath(manifestFileName)
	encoded, err := durable.ReadFile(l.config.FileSystem, path)
	switch {
	case errors.Is(err, fs.ErrNotExist) && l.config.MustExist:
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	case errors.Is(err, fs.ErrNotExist):
		err = l.createLog()
	case err == nil:
		l.manifest, err = decodeManifest(encoded)
	}
	if err != nil {
		return err
	}
	file, err := l.config.FileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	l.manifestFile = file
	return durable.SyncDirectory(l.config.FileSystem, l.config.Directory)
}

// createLog writes the manifest last, so an interrupted call leaves at most an empty first segment.
func (l *FileLog) createLog() error {
	fileSystem := l.config.FileSystem
	if err := durable.MakeDirectory(fileSystem, l.config.Directory); err != nil {
		return err
	}
	starts, err := l.listSegments()
	if err != nil {
		return err
	}
	for _, start := range starts {
		info, err := fileSystem.Stat(l.getSegmentPath(start))
		if err != nil {
			return err
		}
		if start != firstPosition || info.Size() > 0 {
			return fmt.Errorf("%w: segment %s has no %s", ErrCorrupt, formatSegmentName(start), manifestFileName)
		}
	}
	if err := durable.WriteFile(fileSystem, l.getSegmentPath(firstPosition), nil); err != nil {
		return err
	}
	l.manifest = manifest{salt: rand.Uint64(), firstStart: firstPosition, lastStart: firstPosition, durable: firstPosition}
	return durable.WriteFile(fileSystem, l.getPath(manifestFileName), l.manifest.encode())
}

// listSegments returns the start positions of all segment files in ascending order.
func (l *FileLog) listSegments() ([]Position, error) {
	names, err := l.config.FileSystem.List(l.config.Directory)
	var starts []Position
	for _, name := range names {
		if start, isSegment := parseSegmentName(name); isSegment {
			starts = append(starts, start)
		}
	}
	slices.Sort(starts)
	return starts, err
}

// openSegments verifies that each segment but the last is valid up to the start of the next.
func (l *FileLog) openSegments(starts []Position) error {
	for index, start := range starts {
		segment, err := l.openSegment(start)
		if err != nil {
			return err
		}
		if l.segments = append(l.segments, segment); index > 0 {
			err = l.segments[index-1].releaseFile()
		}
		if err == nil && index+1 < len(starts) {
			err = segment.visitRecords(l.codec, starts[index+1], ignoreRecord)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func ignoreRecord(Position, []byte) {}

// checkUnwritten verifies that the segments after the manifest's last one hold no frame, as after a
// crash in startSegment. Otherwise the manifest is stale.
func (l *FileLog) checkUnwritten(starts []Position) error {
	for _, start := range starts {
		data, err := durable.ReadFile(l.config.FileSystem, l.getSegmentPath(start))
		if err != nil {
			return err
		}
		if _, isWritten := l.codec.decodeHeader(data, start); isWritten {
			return fmt.Errorf("%w: %s does not list segment %s", ErrCorrupt, manifestFileName, formatSegmentName(start))
		}
	}
	return nil
}

// recoverTail ends the log at the first invalid frame of the last segment, unless a sync covered it.
func (l *FileLog) recoverTail(last *segment) error {
	data, err := last.read(last.start, int(last.fileSize))
	if err != nil {
		return err
	}
	end := l.codec.visitRecords(data, last.start, ignoreRecord)
	syncedEnd := max(l.manifest.durable, l.codec.findDurableEnd(data, last.start))
	if end < syncedEnd {
		return last.describeDamage(end)
	}
	// Frames that persisted behind a torn one are erased, or new frames could line up with them. The
	// valid frames after syncedEnd are rewritten, because a failed sync leaves pages that look clean.
	clear(data[end-last.start:])
	offset := syncedEnd - last.start
	if _, err := last.file.WriteAt(data[offset:], int64(offset)); err != nil {
		return err
	}
	l.end, l.recordEnd, l.durable = end, end, end
	return last.sync()
}

func (l *FileLog) removeSegments(starts []Position) error {
	for _, start := range starts {
		if err := l.config.FileSystem.Remove(l.getSegmentPath(start)); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(l.config.FileSystem, l.config.Directory)
}
