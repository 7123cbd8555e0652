package wal

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	segmentSuffix = ".wal"

	// A sync that extends a file also commits file system metadata, and takes nearly twice as long.
	// So a small write that extends a segment appends zeros for the following ones to overwrite.
	maxPaddedWriteSize = 32 << 10
	paddingSize        = 256 << 10
)

var padding [paddingSize]byte

// segment is a file that holds whole frames, from position start to the start of the next segment.
// Zeros or stale frames may follow them.
type segment struct {
	start    Position
	path     string
	fileSize int64          // Only the writer uses it, or the recycler while it creates a free segment.
	readers  sync.WaitGroup // Calls of Read, which delay recycling.

	// The file is open only while it has users, so that a long log needs few descriptors. The writer
	// uses the last segment.
	fileMutex sync.Mutex
	file      vfs.File
	userCount int
}

// acquireFile makes s.file valid until releaseFile. It creates the file if it does not exist.
func (s *segment) acquireFile(fileSystem vfs.FS) (err error) {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	if s.userCount == 0 {
		if s.file, err = fileSystem.OpenReadWrite(s.path, vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
	}
	s.userCount++
	return nil
}

func (s *segment) releaseFile() error {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	if s.userCount--; s.userCount > 0 {
		return nil
	}
	return s.file.Close()
}

func formatSegmentName(start Position) string {
	return fmt.Sprintf("%016x%s", uint64(start), segmentSuffix)
}

func parseSegmentName(name string) (Position, bool) {
	start, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 16, 64)
	return Position(start), err == nil && name == formatSegmentName(Position(start))
}

func (l *FileLog) getSegmentPath(start Position) string {
	return l.getPath(formatSegmentName(start))
}

func (l *FileLog) openSegment(start Position) (*segment, error) {
	return l.openFile(l.getSegmentPath(start), start)
}

// openFile returns a segment whose file it has acquired.
func (l *FileLog) openFile(path string, start Position) (*segment, error) {
	opened := &segment{start: start, path: path}
	if err := opened.acquireFile(l.config.FileSystem); err != nil {
		return nil, err
	}
	info, err := opened.file.Stat()
	if err != nil {
		return nil, errors.Join(err, opened.releaseFile())
	}
	opened.fileSize = info.Size()
	return opened, nil
}

func (s *segment) write(data []byte, position Position) error {
	offset := int64(position - s.start)
	if _, err := s.file.WriteAt(data, offset); err != nil {
		return err
	}
	end := offset + int64(len(data))
	if end <= s.fileSize {
		return nil
	}
	s.fileSize = end
	if len(data) > maxPaddedWriteSize {
		return nil
	}
	s.fileSize += paddingSize
	_, err := s.file.WriteAt(padding[:], end)
	return err
}

// fillWithZeros extends the file to size. It writes back in small steps, between which the disk
// serves the syncs of the current segment.
func (s *segment) fillWithZeros(size int64) error {
	for s.fileSize < size {
		count, err := s.file.WriteAt(padding[:min(paddingSize, size-s.fileSize)], s.fileSize)
		if err != nil {
			return err
		}
		s.fileSize += int64(count)
		if _, err := s.file.SyncTo(s.fileSize); err != nil {
			return err
		}
	}
	return s.sync()
}

func (s *segment) sync() error {
	if err := s.file.SyncData(); err != nil {
		return fmt.Errorf("sync segment %s: %w", filepath.Base(s.path), err)
	}
	return nil
}

func (s *segment) read(position Position, size int) ([]byte, error) {
	data := make([]byte, size)
	count, err := s.file.ReadAt(data, int64(position-s.start))
	switch {
	case count == size:
		return data, nil
	case err == nil || errors.Is(err, io.EOF):
		return nil, s.describeDamage(position + Position(count))
	}
	return nil, err
}

func (s *segment) readRecord(codec frameCodec, position Position) ([]byte, error) {
	encodedHeader, err := s.read(position, headerSize)
	if err != nil {
		return nil, err
	}
	header, isValid := codec.decodeHeader(encodedHeader, position)
	if !isValid || header.isMarker {
		return nil, s.describeDamage(position)
	}
	payload, err := s.read(position+headerSize, header.payloadSize)
	if err == nil && !header.matchesPayload(payload) {
		return nil, s.describeDamage(position)
	}
	return payload, err
}

// visitRecords visits the records below end, all of which must be valid.
func (s *segment) visitRecords(codec frameCodec, end Position, visit func(Position, []byte)) error {
	data, err := s.read(s.start, int(min(end-s.start, Position(s.fileSize))))
	if err != nil {
		return err
	}
	if validEnd := codec.visitRecords(data, s.start, visit); validEnd != end {
		return s.describeDamage(validEnd)
	}
	return nil
}

func (s *segment) describeDamage(position Position) error {
	return fmt.Errorf("%w: synced data is damaged or missing at offset %d of segment %s",
		ErrCorrupt, position-s.start, formatSegmentName(s.start))
}
