package wal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strings"
)

const (
	manifestFileName = "MANIFEST"
	manifestMagic    = "PKVWAL\r\n"
	formatVersion    = 1
	manifestSize     = len(manifestMagic) + 4 + 4*8 + 4 // Magic, version, fields, checksum.
)

// manifest is the header of the log. It names the range of segments, so that a missing first or
// last one is detected. It lies within one disk sector, so overwriting it is atomic.
type manifest struct {
	salt       uint64
	firstStart Position // Earlier segments are released.
	lastStart  Position // Later segments were never written.
	durable    Position // The log is durable at least up to here.
}

func (m manifest) encode() []byte {
	encoded := binary.LittleEndian.AppendUint32([]byte(manifestMagic), formatVersion)
	for _, field := range []uint64{m.salt, uint64(m.firstStart), uint64(m.lastStart), uint64(m.durable)} {
		encoded = binary.LittleEndian.AppendUint64(encoded, field)
	}
	return binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoliTable))
}

// decodeManifest verifies the checksum first, so that a damaged version field counts as damage.
func decodeManifest(encoded []byte) (manifest, error) {
	checksumOffset := len(encoded) - 4
	if len(encoded) < manifestSize || !strings.HasPrefix(string(encoded), manifestMagic) ||
		binary.LittleEndian.Uint32(encoded[checksumOffset:]) != crc32.Checksum(encoded[:checksumOffset], castagnoliTable) {
		return manifest{}, fmt.Errorf("%w: invalid %s of %d bytes", ErrCorrupt, manifestFileName, len(encoded))
	}
	if version := binary.LittleEndian.Uint32(encoded[len(manifestMagic):]); version != formatVersion {
		return manifest{}, fmt.Errorf("format version is %d, but this build supports only %d", version, formatVersion)
	}
	fields := encoded[len(manifestMagic)+4:]
	return manifest{
		salt:       binary.LittleEndian.Uint64(fields),
		firstStart: Position(binary.LittleEndian.Uint64(fields[8:])),
		lastStart:  Position(binary.LittleEndian.Uint64(fields[16:])),
		durable:    Position(binary.LittleEndian.Uint64(fields[24:])),
	}, nil
}

// updateManifest applies update to the manifest durably.
func (l *FileLog) updateManifest(update func(*manifest)) {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	update(&l.manifest)
	l.check(l.persistManifest())
}

func (l *FileLog) persistManifest() error {
	if _, err := l.manifestFile.WriteAt(l.manifest.encode(), 0); err != nil {
		return err
	}
	if err := l.manifestFile.SyncData(); err != nil {
		return fmt.Errorf("sync manifest: %w", err)
	}
	return nil
}

// EnableTruncationCheck makes each later sync write its end to the manifest instead of the extent. The loss of the
// last synced records then fails Open with ErrCorrupt.
func (l *FileLog) EnableTruncationCheck() { l.checksTruncation.Store(true) }
