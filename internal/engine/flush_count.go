package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"

	"github.com/primakv/primakv/internal/durable"
)

// Pebble takes any damaged manifest record for a torn tail: it opens at an earlier state and deletes
// the later tables. To detect that, each Flush stores its ordinal in the database and then in a file.
// Invariant: the durable count in the database is at least the count in the file.
// The marker of manifest_end.go is a stricter check, but a directory of an earlier release lacks it.
const (
	flushCountFileName = "FLUSH_COUNT"
	flushCountVersion  = 1
	flushCountSize     = 1 + 8 + 4 // Version, count, checksum.
)

// flushCountKey sorts below the keys of all spaces.
var flushCountKey = []byte{0}

func encodeFlushCount(count uint64) []byte {
	encoded := binary.LittleEndian.AppendUint64([]byte{flushCountVersion}, count)
	return binary.LittleEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

func decodeFlushCount(encoded []byte) (uint64, error) {
	if len(encoded) == flushCountSize {
		if count := binary.LittleEndian.Uint64(encoded[1:]); string(encoded) == string(encodeFlushCount(count)) {
			return count, nil
		}
	}
	return 0, fmt.Errorf("%w: invalid flush count %x", ErrCorrupt, encoded)
}

func (p *Pebble) getFlushCountPath() string {
	return p.config.fileSystem.PathJoin(p.config.Directory, flushCountFileName)
}

func (p *Pebble) readFlushCountFile() (uint64, error) {
	encoded, err := durable.ReadFile(p.config.fileSystem, p.getFlushCountPath())
	if err != nil {
		return 0, err
	}
	return decodeFlushCount(encoded)
}

func (p *Pebble) writeFlushCountFile() error {
	return durable.WriteFile(p.config.fileSystem, p.getFlushCountPath(), encodeFlushCount(p.flushCount))
}

// verifyManifest opens the database read-only, so that a damaged one keeps all of its files.
func (p *Pebble) verifyManifest(checkFlushCount func(*pebble.DB) error) error {
	options := p.buildOptions(newCompactionScheduler())
	options.ReadOnly = true
	options.DisableTableStats = true
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}} // Get returns it.
	db, err := p.openDatabase(options)
	if err != nil {
		return err
	}
	_, endErr := p.verifyManifestEnd()
	p.missingTables, err = p.findMissingTables(db)
	return errors.Join(endErr, err, checkFlushCount(db), db.Close())
}

func (p *Pebble) verifyFlushCount(db *pebble.DB) error {
	storedCount, err := getStoredFlushCount(db)
	switch {
	case pebble.IsCorruptionError(err), errors.Is(err, fs.ErrNotExist):
		return nil // A damaged or missing table says nothing of the manifest.
	case err == nil && storedCount < p.flushCount:
		return fmt.Errorf("%w: the manifest ends at flush %d of %d", ErrCorrupt, storedCount, p.flushCount)
	}
	return err
}

// restoreFlushCount takes the count from the database, after reading the file has failed with readErr. Each Flush
// also stores the manifest's end, so a manifest that is intact up to that end lacks no completed Flush.
func (p *Pebble) restoreFlushCount(readErr error) error {
	isComplete, err := p.hasManifestAllDeletions()
	if err != nil {
		return err
	}
	if !isComplete {
		return fmt.Errorf("%s is unusable, and no %s marker shows that the manifest is complete: %w", flushCountFileName, manifestEndMarker, readErr)
	}
	p.config.Logger.Warn("rewriting a damaged or missing file", "path", p.getFlushCountPath(), "error", readErr)
	return p.verifyManifest(func(db *pebble.DB) error {
		p.flushCount, _ = getStoredFlushCount(db) // It is 0 after an error, which verifyFlushCount classifies.
		return p.verifyFlushCount(db)
	})
}

// resetFlushCount deletes the tables that hold the count, which then starts again from 0.
func (p *Pebble) resetFlushCount() error {
	p.flushMutex.Lock()
	defer p.flushMutex.Unlock()
	p.flushCount = 0
	if err := p.writeFlushCountFile(); err != nil {
		return err
	}
	return p.excise(flushCountRegion)
}

func getStoredFlushCount(db *pebble.DB) (uint64, error) {
	encoded, closer, err := db.Get(flushCountKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	defer closer.Close()
	return decodeFlushCount(encoded)
}
