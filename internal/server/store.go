package server

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/primakv/primakv/internal/diskspace"
	"github.com/primakv/primakv/internal/durable"
	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/transport"
	"github.com/primakv/primakv/internal/volume"
	"github.com/primakv/primakv/internal/wal"
)

const (
	storeDirectoryName     = "store"
	logDirectoryName       = "wal"
	engineDirectoryName    = "engine"
	damagedDirectoryPrefix = volume.DamagedDirectoryPrefix
)

// store is a node's log and engine. Neither is usable without the other, so one rename creates
// both, and one rename moves both aside.
type store struct {
	log    *wal.FileLog
	engine *engine.Pebble

	onlyCopyOnce sync.Once

	mutex    sync.Mutex // Orders close and getSizes, whose HTTP request can outlive the listener.
	isClosed bool
}

func (s *store) close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	return errors.Join(s.log.Close(), s.engine.Close())
}

// getSizes returns zeros after close.
func (s *store) getSizes() (logSize uint64, metrics engine.PebbleMetrics) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return 0, engine.PebbleMetrics{}
	}
	return s.log.GetRetainedSize(), s.engine.GetMetrics()
}

func isCorruption(err error) bool {
	return errors.Is(err, wal.ErrCorrupt) || errors.Is(err, engine.ErrCorrupt)
}

// openStore creates an empty store if there is none.
func (s *Server) openStore() (*store, error) {
	path := s.directory.getPath(storeDirectoryName)
	_, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = s.createStore(path)
	}
	if err != nil {
		return nil, err
	}
	// The previous process may have ended between the rename in createStore and its sync.
	if err := durable.SyncDirectory(vfs.Default, s.directory.path); err != nil {
		return nil, err
	}
	return s.openStoreAt(path, true)
}

func (s *Server) createStore(path string) error {
	temporaryPath := path + durable.TemporarySuffix
	if err := os.RemoveAll(temporaryPath); err != nil {
		return err
	}
	created, err := s.openStoreAt(temporaryPath, false)
	if err != nil {
		return err
	}
	if err := created.close(); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}

func (s *Server) openStoreAt(path string, mustExist bool) (*store, error) {
	log, err := wal.Open(wal.Config{
		Directory: filepath.Join(path, logDirectoryName),
		MustExist: mustExist,
		OnFailure: s.haltOnFailure,
		Observer:  transport.ProcessFlusher,

		FileSystem:      s.volume.FileSystem(),
		GetSegmentLimit: func() int64 { return diskspace.GetSegmentLimit(s.volume.GetSpace()) },
	})
	if err != nil {
		return nil, err
	}
	pebble, err := engine.OpenPebble(engine.PebbleConfig{
		Directory:   filepath.Join(path, engineDirectoryName),
		MustExist:   mustExist,
		MemoryLimit: splitMemory(s.config.MemoryLimit).engine,
		Volume:      s.volume,
		Logger:      s.config.Logger,
		OnFailure:   s.haltOnFailure,
	})
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return &store{log: log, engine: pebble}, nil
}

// moveStoreAside durably renames the store, and returns its new path.
func (d *dataDirectory) moveStoreAside() (string, error) {
	if err := d.checkRebuildable(); err != nil {
		return "", err
	}
	path := d.getPath(damagedDirectoryPrefix + time.Now().UTC().Format("20060102T150405.000000Z"))
	if err := durable.Rename(vfs.Default, d.getPath(storeDirectoryName), path); err != nil {
		return "", fmt.Errorf("move the damaged data aside: %w", err)
	}
	return path, nil
}
