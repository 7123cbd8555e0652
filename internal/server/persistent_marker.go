package server

import (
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
	persistentMarkerSize          = 8 + 4 // Position, checksum.
	persistentMarkerInterval      = time.Second
)

// persistentMarker is a locked file that outlasts a reboot, with a position up to which the log of a cluster's only node has been
// durable. The end of a log never returns below such a position, wherever its directory moves, so the marker refuses no current directory.
type persistentMarker struct {
	file     *os.File
	position wal.Position // Owned by runWriter once that has started.

	stopRequested, stopped chan struct{}
}

// verifyPersistentMarker implements node.Config.VerifyOnlyCopy. A node without that marker is as safe as on a new
// machine, so only a stale directory stops it.
func (s *Server) verifyPersistentMarker(clusterID string, nodeID uint32) error {
	if s.config.RuntimeDirectory == "" || s.config.PersistentMarkerDirectory == "" {
		return nil
	}
	warn := func(err error) {
		s.config.Logger.Warn("cannot use the persistent restart marker, which reveals a stale data directory after a reboot", "error", err)
	}
	name, err := s.formatSharedMarkerName(persistentMarkerFormatVersion, clusterID, nodeID)
	var marker *persistentMarker
	if err == nil {
		marker, err = openPersistentMarker(getMarkerDirectory(s.config.PersistentMarkerDirectory), name+"-persistent")
	}
	if err != nil {
		warn(err)
		return nil
	}
	if end := s.store.log.End(); end < marker.position {
		err = fmt.Errorf("%w: its log ends at position %d, but has reached %d", multiraft.ErrLostEntries, end, marker.position)
	}
	s.persistentMarker.Store(marker)
	go marker.runWriter(s.store.log, warn)
	return err
}

// openPersistentMarker takes a new or damaged file for the position 0.
func openPersistentMarker(directory, name string) (*persistentMarker, error) {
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
	content, err := io.ReadAll(io.LimitReader(file, persistentMarkerSize))
	if err := errors.Join(err, durable.SyncDirectory(vfs.Default, directory), durable.SyncDirectory(vfs.Default, filepath.Dir(directory))); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	marker := &persistentMarker{file: file, stopRequested: make(chan struct{}), stopped: make(chan struct{})}
	if len(content) == persistentMarkerSize && binary.LittleEndian.Uint32(content[8:]) == crc32.ChecksumIEEE(content[:8]) {
		marker.position = wal.Position(binary.LittleEndian.Uint64(content))
	}
	return marker, nil
}

// runWriter raises the position in the background, so that no commit waits for a second disk. It ends at the first failure.
func (m *persistentMarker) runWriter(log *wal.FileLog, onFailure func(error)) {
	defer close(m.stopped)
	ticker := time.NewTicker(persistentMarkerInterval)
	defer ticker.Stop()
	for isFinal := false; !isFinal; {
		select {
		case <-ticker.C:
		case <-m.stopRequested:
			isFinal = true
		}
		if err := m.raisePosition(log.GetDurableEnd()); err != nil {
			onFailure(err)
			return
		}
	}
}

func (m *persistentMarker) raisePosition(position wal.Position) error {
	if position <= m.position {
		return nil
	}
	m.position = position
	content := binary.LittleEndian.AppendUint64(nil, uint64(position))
	if _, err := m.file.WriteAt(binary.LittleEndian.AppendUint32(content, crc32.ChecksumIEEE(content)), 0); err != nil {
		return err
	}
	return m.file.Sync()
}

// close stores the last position. m may be nil.
func (m *persistentMarker) close() error {
	if m == nil {
		return nil
	}
	close(m.stopRequested)
	<-m.stopped
	return m.file.Close()
}
