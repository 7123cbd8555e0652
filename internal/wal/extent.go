package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/primakv/primakv/internal/durable"
)

// Damage that removes the last synced records removes their sync markers too, and so looks like a torn tail. The extent
// reveals it without a second sync per commit. It is never ahead of the synced segment, so a power loss causes no report.
const (
	extentFileName = "EXTENT-1" // The suffix is the format version. Earlier releases ignore the file.
	extentSize     = 4*8 + 4    // Fields, checksum.
	// extentInterval bounds the time for which extent.durable lags.
	extentInterval = time.Second
)

// extent is a lower bound of the synced log. It stays one while an earlier release appends, since no release shortens
// a segment. It lies within one disk sector, so overwriting it is atomic.
type extent struct {
	segmentStart Position
	// fileSize is a size that the segment at segmentStart has durably had. It covers each record before its Sync completes.
	// Segments are padded or recycled, so few syncs raise it.
	fileSize       int64
	durable        Position // Reveals the loss of records from a file that has kept its size.
	hasLostRecords bool     // See Log.HasLostRecords.
}

func (e extent) encode() []byte {
	var encoded []byte
	var flags uint64
	if e.hasLostRecords {
		flags = 1
	}
	for _, field := range []uint64{uint64(e.segmentStart), uint64(e.fileSize), uint64(e.durable), flags} {
		encoded = binary.LittleEndian.AppendUint64(encoded, field)
	}
	return binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoliTable))
}

// decodeExtent takes a damaged extent for one that reports a loss, as it may have done.
func decodeExtent(encoded []byte) extent {
	const checksumOffset = extentSize - 4
	if len(encoded) < extentSize || binary.LittleEndian.Uint32(encoded[checksumOffset:]) != crc32.Checksum(encoded[:checksumOffset], castagnoliTable) {
		return extent{hasLostRecords: true}
	}
	return extent{
		segmentStart:   Position(binary.LittleEndian.Uint64(encoded)),
		fileSize:       int64(binary.LittleEndian.Uint64(encoded[8:])),
		durable:        Position(binary.LittleEndian.Uint64(encoded[16:])),
		hasLostRecords: binary.LittleEndian.Uint64(encoded[24:]) != 0,
	}
}

// recoverExtent must follow recoverTail. It compares the log with the stored extent, and replaces that.
func (l *FileLog) recoverExtent(last *segment) error {
	fileSystem, path := l.config.FileSystem, l.getPath(extentFileName)
	var stored extent
	encoded, err := durable.ReadFile(fileSystem, path)
	if err == nil {
		stored = decodeExtent(encoded)
	} else if errors.Is(err, fs.ErrNotExist) {
		err = durable.WriteFile(fileSystem, path, stored.encode())
	}
	if err != nil {
		return err
	}
	if l.extentFile, err = fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	isShortened := stored.segmentStart > last.start || stored.segmentStart == last.start && stored.fileSize > last.fileSize
	l.hasNewLoss.Store(isShortened || stored.durable > l.durable)
	l.hasLostRecords.Store(stored.hasLostRecords || l.hasNewLoss.Load())
	l.extent = extent{segmentStart: last.start, fileSize: last.fileSize, durable: l.durable, hasLostRecords: l.hasLostRecords.Load()}
	last.recordedSize = last.fileSize
	return l.persistExtent()
}

// recordFileSize must follow each sync of the segment last, through end, and precede its callbacks.
func (l *FileLog) recordFileSize(last *segment, end Position) {
	if int64(end-last.start) > last.recordedSize {
		l.updateExtent(func(e *extent) { e.segmentStart, e.fileSize, e.durable = last.start, last.fileSize, end })
		last.recordedSize = last.fileSize
	}
}

// runExtentWriter keeps the syncs for extent.durable off the writer's path.
func (l *FileLog) runExtentWriter() {
	ticker := time.NewTicker(extentInterval)
	defer ticker.Stop()
	for isFinal := false; !isFinal; {
		select {
		case <-ticker.C:
		case <-l.writerDone:
			isFinal = true
		}
		end := l.GetDurableEnd()
		l.updateExtent(func(e *extent) { e.durable, e.hasLostRecords = max(e.durable, end), l.hasLostRecords.Load() })
	}
}

// updateExtent applies update to the extent durably.
func (l *FileLog) updateExtent(update func(*extent)) {
	l.extentMutex.Lock()
	defer l.extentMutex.Unlock()
	previous := l.extent
	if update(&l.extent); l.extent != previous {
		l.check(l.persistExtent())
	}
}

func (l *FileLog) persistExtent() error {
	if _, err := l.extentFile.WriteAt(l.extent.encode(), 0); err != nil {
		return err
	}
	if err := l.extentFile.SyncData(); err != nil {
		return fmt.Errorf("sync %s: %w", extentFileName, err)
	}
	return nil
}

// HasLostRecords implements Log.
func (l *FileLog) HasLostRecords() bool { return l.hasLostRecords.Load() }

// TakeNewLoss implements Log.
func (l *FileLog) TakeNewLoss() bool { return l.hasNewLoss.Swap(false) }

// ClearLostRecords implements Log.
func (l *FileLog) ClearLostRecords() { l.hasLostRecords.Store(false) }
