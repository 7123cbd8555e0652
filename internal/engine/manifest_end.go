package engine

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/primakv/primakv/internal/durable"
)

// Pebble takes any damaged manifest record for a torn tail, and opens at an earlier state. So before anything depends on an
// edit (the deletion of a table, or the return of a Flush or an excision), the engine stores the manifest's name and synced
// size in a marker file. A manifest that is not intact up to that size is corrupt.
const (
	manifestEndMarker = "manifest-end"
	manifestPrefix    = "MANIFEST-"
	// formatVersionMarker is Pebble's own.
	formatVersionMarker = "format-version"

	// initialManifestNumber is that of a new database's manifest, which starts with an empty snapshot alone.
	initialManifestNumber = 1
	// Pebble syncs rotationRecordCount records before it switches to a later manifest: a snapshot of the tables, and an edit.
	// Only the edit has the last sequence number, without which the entries of those tables are invisible.
	rotationRecordCount = 2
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
	// Pebble removes the previous marker before it syncs the new one, so a power loss could leave neither.
	if strings.HasPrefix(filepath.Base(path), "marker.manifest.") {
		if err := durable.SyncDirectory(f, f.PathDir(path)); err != nil {
			return err
		}
	}
	return f.FS.Remove(path)
}

// deferredRemovalFS keeps the previous marker until the new one is durable, without a second directory sync.
type deferredRemovalFS struct {
	vfs.FS
	removedPaths []string
}

func (f *deferredRemovalFS) Remove(path string) error {
	f.removedPaths = append(f.removedPaths, path)
	return nil
}

func (f *deferredRemovalFS) applyRemovals() {
	for _, path := range f.removedPaths {
		_ = f.FS.Remove(path) // An obsolete marker is ignored, and the next storeManifestEnd retries its removal.
	}
}

func (p *Pebble) storeManifestEnd() error {
	m := &p.manifestEnd
	m.mutex.Lock()
	defer m.mutex.Unlock()
	current := m.current.Load()
	if current == nil {
		return nil // An opening writes a new manifest before it deletes a table, unless the current one has only rotationRecordCount records.
	}
	value := fmt.Sprintf("%s.%d", current.name, current.syncedSize.Load())
	if value == m.storedValue {
		return nil
	}
	fileSystem := &deferredRemovalFS{FS: checkedFS{FS: p.config.fileSystem, engine: p}}
	marker, _, err := atomicfs.LocateMarker(fileSystem, p.config.Directory, manifestEndMarker)
	if err != nil {
		return err
	}
	if err = marker.Move(value); err == nil {
		m.storedValue, err = value, marker.RemoveObsolete()
		fileSystem.applyRemovals()
	}
	return errors.Join(err, marker.Close())
}

// hasManifestAllDeletions reports whether the manifest has the edit of each table that Pebble has deleted.
// It is false for a directory without the marker.
func (p *Pebble) hasManifestAllDeletions() (bool, error) {
	hasMarker, err := p.verifyManifestEnd()
	if errors.Is(err, ErrCorrupt) {
		return false, nil
	}
	return hasMarker, err
}

// VerifyManifest implements Engine.
func (p *Pebble) VerifyManifest() error {
	err := p.verifyOpenManifest()
	if err != nil { // Damage persists, unlike the absence of a marker or a manifest that a concurrent rotation has replaced.
		err = p.verifyOpenManifest()
	}
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return errors.Join(err, p.verifyFormatMarker(), p.verifyNodeSpace())
}

// verifyFormatMarker requires the marker without which Pebble opens no existing database. Only an opening replaces it.
func (p *Pebble) verifyFormatMarker() error {
	value, err := atomicfs.ReadMarker(p.config.fileSystem, p.config.Directory, formatVersionMarker)
	if err != nil {
		return classifyOpenError(err)
	}
	if expected := p.db.FormatMajorVersion().String(); value != expected {
		return fmt.Errorf("%w: the %s marker is %q, expected %q", ErrCorrupt, formatVersionMarker, value, expected)
	}
	return nil
}

// verifyOpenManifest includes the synced records beyond the marker, because the next storeManifestEnd makes an opening require them.
func (p *Pebble) verifyOpenManifest() error {
	current := p.manifestEnd.current.Load()
	if _, err := p.verifyManifestEnd(); err != nil || current == nil {
		return err
	}
	syncedSize := current.syncedSize.Load()
	_, size, err := measureIntactRecords(p.config.fileSystem, p.config.fileSystem.PathJoin(p.config.Directory, current.name))
	if err == nil && size < syncedSize {
		return fmt.Errorf("%w: %s is intact up to offset %d, but is synced up to %d", ErrCorrupt, current.name, size, syncedSize)
	}
	return err
}

// verifyManifestEnd returns an ErrCorrupt if the current manifest lacks a record that is known to have been synced.
func (p *Pebble) verifyManifestEnd() (hasMarker bool, err error) {
	fileSystem, directory := p.config.fileSystem, p.config.Directory
	storedEnd, err := atomicfs.ReadMarker(fileSystem, directory, manifestEndMarker)
	if err != nil {
		return false, err
	}
	var storedNumber, storedSize, currentNumber int64
	_, err = fmt.Sscanf(storedEnd, manifestPrefix+"%d.%d", &storedNumber, &storedSize)
	hasMarker = err == nil
	name, err := atomicfs.ReadMarker(fileSystem, directory, "manifest")
	if err != nil {
		return false, err
	}
	if _, err := fmt.Sscanf(name, manifestPrefix+"%d", &currentNumber); err != nil {
		return false, fmt.Errorf("%w: invalid name %q of the current manifest", ErrCorrupt, name)
	}
	recordCount, size, err := measureIntactRecords(fileSystem, fileSystem.PathJoin(directory, name))
	switch {
	case err != nil:
		return false, err
	case currentNumber > initialManifestNumber && recordCount < rotationRecordCount:
		return false, fmt.Errorf("%w: record %d of %s, at offset %d, is damaged or missing", ErrCorrupt, recordCount+1, name, size)
	// A manifest that is later than the stored one starts with the result of all of its edits.
	case hasMarker && (currentNumber < storedNumber || currentNumber == storedNumber && size < storedSize):
		return false, fmt.Errorf("%w: %s is intact up to offset %d, but the %s marker is %s", ErrCorrupt, name, size, manifestEndMarker, storedEnd)
	}
	return hasMarker, nil
}

// measureIntactRecords returns the number and the total size of the records that precede any damage in the manifest at path.
func measureIntactRecords(fileSystem vfs.FS, path string) (recordCount int, size int64, err error) {
	file, err := fileSystem.Open(path, durable.PageCacheEviction{})
	if err != nil {
		return 0, 0, err
	}
	defer file.Close()
	// reader silently skips a record whose start is zeroed near the end of a block. Its offset then differs from that of writer.
	reader, writer := record.NewReader(file, 0), record.NewWriter(io.Discard)
	for {
		err := copyRecord(writer, reader)
		if err != nil && !errors.Is(err, io.EOF) && !record.IsInvalidRecord(err) {
			return 0, 0, err
		}
		if err != nil || reader.Offset() != writer.Size() {
			return recordCount, size, nil
		}
		recordCount, size = recordCount+1, reader.Offset()
	}
}

func copyRecord(writer *record.Writer, reader *record.Reader) error {
	source, err := reader.Next()
	if err != nil {
		return err
	}
	destination, err := writer.Next()
	if err == nil {
		_, err = io.Copy(destination, source)
	}
	return err
}

func isManifest(path string) bool { return strings.HasPrefix(filepath.Base(path), manifestPrefix) }
