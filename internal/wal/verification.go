package wal

import (
	"bufio"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/primakv/primakv/internal/durable"
)

const verificationBufferSize = 256 << 10

// Verify implements Log. It includes the released records of retained segments, because Open refuses damage to those too.
func (l *FileLog) Verify() error {
	err, end := l.verifyManifest(), l.GetDurableEnd()
	for position := firstPosition; err == nil && position < end; {
		position, err = l.verifySegment(position, end)
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if err != nil {
		return l.describeError(err)
	}
	return nil
}

func (l *FileLog) verifyManifest() error {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	file, err := l.config.FileSystem.Open(l.getPath(manifestFileName), durable.PageCacheEviction{})
	if err != nil {
		return err
	}
	encoded, err := io.ReadAll(file)
	if err == nil {
		_, err = decodeManifest(encoded)
	}
	return errors.Join(err, file.Close())
}

// verifySegment reads the segment with position, or the first one if that is recycled, up to end. It returns the position to continue at.
func (l *FileLog) verifySegment(position, end Position) (next Position, err error) {
	l.mutex.Lock()
	index := l.findSegment(position)
	segment := l.segments[index]
	if index+1 < len(l.segments) {
		end = min(end, l.segments[index+1].start)
	}
	segment.readers.Add(1)
	l.mutex.Unlock()
	defer segment.readers.Done()

	file, err := l.config.FileSystem.Open(segment.path, durable.PageCacheEviction{})
	if err != nil {
		return 0, err
	}
	if err = segment.verifyFrames(l.codec, bufio.NewReaderSize(file, verificationBufferSize), end); errors.Is(err, ErrCorrupt) {
		l.recordDamage(segment.start)
	}
	return end, errors.Join(err, file.Close())
}

// verifyFrames reads the frames below end from reader, which is at the start of the file. It holds no record in memory.
func (s *segment) verifyFrames(codec frameCodec, reader io.Reader, end Position) error {
	buffer, checksum := make([]byte, verificationBufferSize), crc32.New(castagnoliTable)
	for position := s.start; position < end; {
		if _, err := io.ReadFull(reader, buffer[:headerSize]); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return s.describeDamage(position)
		} else if err != nil {
			return err
		}
		header, isValid := codec.decodeHeader(buffer, position)
		if !isValid {
			return s.describeDamage(position)
		}
		checksum.Reset()
		size, err := io.CopyBuffer(checksum, io.LimitReader(reader, int64(header.payloadSize)), buffer)
		if err != nil {
			return err
		}
		if size != int64(header.payloadSize) || checksum.Sum32() != header.payloadChecksum {
			return s.describeDamage(position)
		}
		position += Position(header.getFrameSize())
	}
	return nil
}
