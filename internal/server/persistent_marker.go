package server

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/primakv/primakv/internal/durable"
	"github.com/primakv/primakv/internal/multiraft"
	"github.com/primakv/primakv/internal/wal"
)

const (
	// DefaultPersistentMarkerDirectory is the usual value of Config.PersistentMarkerDirectory.
	DefaultPersistentMarkerDirectory = "/var/tmp"

	persistentMarkerFormatVersion = 1
	checksumSize                  = 4
	persistentMarkerSize          = 8 + checksumSize // That of a cluster's only node.
	persistentMarkerInterval      = time.Second
	markerWaitWarningDelay        = 3 * time.Second
)

// persistentMarker is a locked file that outlasts a reboot. It is written in the background, so that no commit waits for a
// second disk, and therefore holds only positions below which an intact log never returns.
type persistentMarker struct {
	file    syncedFile
	content []byte // Owned by runWriter once that has started. It is nil after a failed write or sync.

	stopRequested, stopped chan struct{}
}

// syncedFile is the part of an *os.File that an open persistentMarker uses.
type syncedFile interface {
	io.WriterAt
	io.Closer
	Sync() error
	Name() string
}

// verifyPersistentMarker implements node.Config.VerifyOnlyCopy with a position up to which the log has been durable. The end of
// a log never returns below such a position, wherever its directory moves, so the marker refuses no current directory.
func (s *Server) verifyPersistentMarker(clusterID string, nodeID uint32) (err error) {
	marker := s.openPersistentMarker(clusterID, nodeID, "persistent", persistentMarkerSize)
	if marker == nil {
		return nil
	}
	var position uint64
	decodeMarkerSlot(marker.content, &position)
	log := s.store.log
	if end := log.End(); end < wal.Position(position) {
		err = fmt.Errorf("%w: its log ends at position %d, but has reached %d", multiraft.ErrLostEntries, end, position)
	}
	s.startMarkerWriter(marker, func() []byte { return appendMarkerSlot(nil, max(position, uint64(log.GetDurableEnd()))) })
	return err
}

// openPersistentMarker reads up to size bytes. It returns nil after a failure, since a node without that marker is as safe as on a new machine.
func (s *Server) openPersistentMarker(clusterID string, nodeID uint32, suffix string, size int) (marker *persistentMarker) {
	if s.config.RuntimeDirectory == "" || s.config.PersistentMarkerDirectory == "" {
		return nil
	}
	defer s.startMarkerWaitWarning().Stop()
	name, err := s.formatSharedMarkerName(persistentMarkerFormatVersion, clusterID, nodeID)
	if err == nil {
		marker, err = openPersistentMarkerFile(getMarkerDirectory(s.config.PersistentMarkerDirectory), name+"-"+suffix, size)
	}
	if err != nil {
		s.logPersistentMarkerFailure(err)
	}
	return marker
}

// startMarkerWaitWarning logs the cause of a slow start unless the caller stops it. The start does not give up on a slow
// marker, because that may be the only evidence of a stale data directory.
func (s *Server) startMarkerWaitWarning() *time.Timer {
	return time.AfterFunc(markerWaitWarningDelay, func() {
		s.config.Logger.Warn("the start waits for the file system of the persistent markers", "directory", s.config.PersistentMarkerDirectory)
	})
}

func (s *Server) logPersistentMarkerFailure(err error) {
	s.config.Logger.Warn("cannot use the persistent restart marker, which reveals a stale data directory after a reboot", "error", err)
}

func openPersistentMarkerFile(directory, name string, size int) (*persistentMarker, error) {
	if err := makePrivateDirectory(directory); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(directory, name), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := lockFile(file); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", file.Name(), err), file.Close())
	}
	content, err := io.ReadAll(io.LimitReader(file, int64(size)))
	if err := errors.Join(err, durable.SyncDirectory(vfs.Default, directory), durable.SyncDirectory(vfs.Default, filepath.Dir(directory))); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &persistentMarker{file: file, content: content, stopRequested: make(chan struct{}), stopped: make(chan struct{})}, nil
}

// appendMarkerSlot appends values and their checksum to content.
func appendMarkerSlot(content []byte, values ...uint64) []byte {
	start := len(content)
	for _, value := range values {
		content = binary.LittleEndian.AppendUint64(content, value)
	}
	return binary.LittleEndian.AppendUint32(content, crc32.ChecksumIEEE(content[start:]))
}

// decodeMarkerSlot reads the slot at the start of content. It leaves values unchanged if that is missing or damaged.
func decodeMarkerSlot(content []byte, values ...*uint64) {
	size := 8 * len(values)
	if len(content) >= size+checksumSize && binary.LittleEndian.Uint32(content[size:]) == crc32.ChecksumIEEE(content[:size]) {
		for index, value := range values {
			*value = binary.LittleEndian.Uint64(content[8*index:])
		}
	}
}

// startMarkerWriter must follow a successful openPersistentMarker. encode returns the current content, on another goroutine.
func (s *Server) startMarkerWriter(marker *persistentMarker, encode func() []byte) {
	s.persistentMarker.Store(marker)
	go marker.runWriter(encode, s.logPersistentMarkerFailure)
}

// runWriter retries a failed write at each interval, and calls onFailure only for the first of consecutive failures.
func (m *persistentMarker) runWriter(encode func() []byte, onFailure func(error)) {
	defer close(m.stopped)
	ticker := time.NewTicker(persistentMarkerInterval)
	defer ticker.Stop()
	for isFinal, isFailing := false, false; !isFinal; {
		select {
		case <-ticker.C:
		case <-m.stopRequested:
			isFinal = true
		}
		err := m.writeContent(encode())
		if err != nil && !isFailing {
			onFailure(err)
		}
		isFailing = err != nil
	}
}

// writeContent repeats the whole write after a failure, because a failed sync may leave pages clean that never reached the disk.
func (m *persistentMarker) writeContent(content []byte) error {
	if bytes.Equal(content, m.content) {
		return nil
	}
	m.content = nil
	if _, err := m.file.WriteAt(content, 0); err != nil {
		return err
	}
	if err := m.file.Sync(); err != nil {
		return err
	}
	m.content = content
	return nil
}

// close stores the last content. m may be nil.
func (m *persistentMarker) close() error {
	if m == nil {
		return nil
	}
	close(m.stopRequested)
	<-m.stopped
	return m.file.Close()
}
