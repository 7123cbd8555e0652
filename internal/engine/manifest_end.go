package engine

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// Pebble deletes a table only after it has synced the manifest edit that removes it. Before each deletion, the engine
// stores the manifest's name and synced size in a marker file. A manifest that is intact up to that size
// therefore names no table that Pebble has deleted.
const (
	manifestEndMarker = "manifest-end"
	manifestPrefix    = "MANIFEST-"
)

// manifestFile is a manifest that Pebble writes sequentially.
type manifestFile struct {
	vfs.File
	name        string
	writtenSize int64
	syncedSize  atomic.Int64
}

func (f *manifestFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.writtenSize += int64(count)
	return count, err
}

func (f *manifestFile) Sync() error {
	err := f.File.Sync()
	if err == nil {
		f.syncedSize.Store(f.writtenSize)
	}
	return err
}

// manifestEnd tracks the marker. It is safe for concurrent use.
type manifestEnd struct {
	// created becomes current once a restart would read it.
	created, current atomic.Pointer[manifestFile]

	mutex       sync.Mutex
	storedValue string // Guarded by mutex.
}

func (m *manifestEnd) trackFile(file vfs.File, path string) vfs.File {
	tracked := &manifestFile{File: file, name: filepath.Base(path)}
	m.created.Store(tracked)
	return tracked
}

func (m *manifestEnd) handleManifestCreated(info pebble.ManifestCreateInfo) {
	if info.Err == nil {
		m.current.Store(m.created.Load())
	}
}

// Remove keeps a table if it cannot store the marker.
func (f checkedFS) Remove(path string) error {
	if filepath.Ext(path) == tableExtension {
		if err := f.engine.storeManifestEnd(); err != nil {
			return err
		}
	}
	return f.FS.Remove(path)
}

func (p *Pebble) storeManifestEnd() error {
	m := &p.manifestEnd
	m.mutex.Lock()
	defer m.mutex.Unlock()
	current := m.current.Load()
	if current == nil {
		return nil // An opening writes a new manifest before it deletes a table.
	}
	value := fmt.Sprintf("%s.%d", current.name, current.syncedSize.Load())
	if value == m.storedValue {
		return nil
	}
	marker, _, err := atomicfs.LocateMarker(checkedFS{FS: p.config.fileSystem, engine: p}, p.config.Directory, manifestEndMarker)
	if err != nil {
		return err
	}
	if err = marker.Move(value); err == nil {
		m.storedValue, err = value, marker.RemoveObsolete()
	}
	return errors.Join(err, marker.Close())
}

// hasManifestAllDeletions reports whether the manifest has the edit of each table that Pebble has deleted.
// It is false for a directory without the marker.
func (p *Pebble) hasManifestAllDeletions() (bool, error) {
	fileSystem, directory := p.config.fileSystem, p.config.Directory
	value, err := atomicfs.ReadMarker(fileSystem, directory, manifestEndMarker)
	if err != nil {
		return false, err
	}
	var storedNumber, currentNumber, size int64
	if _, err := fmt.Sscanf(value, manifestPrefix+"%d.%d", &storedNumber, &size); err != nil {
		return false, nil
	}
	name, err := atomicfs.ReadMarker(fileSystem, directory, "manifest")
	if err != nil {
		return false, err
	}
	if _, err := fmt.Sscanf(name, manifestPrefix+"%d", &currentNumber); err != nil || currentNumber != storedNumber {
		return currentNumber > storedNumber, err // A later manifest starts with the result of all earlier edits.
	}
	file, err := fileSystem.Open(fileSystem.PathJoin(directory, name))
	if err != nil {
		return false, err
	}
	defer file.Close()
	for edits := record.NewReader(file, 0); edits.Offset() < size; {
		edit, err := edits.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, edit)
		}
		if errors.Is(err, io.EOF) || record.IsInvalidRecord(err) {
			return false, nil
		}
		if err != nil {
			return false, err
		}
	}
	return true, nil
}

func isManifest(path string) bool { return strings.HasPrefix(filepath.Base(path), manifestPrefix) }
