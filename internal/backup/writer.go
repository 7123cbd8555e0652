package backup

import (
	"crypto/rand"
	"encoding/binary"
	"io"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/primakv/primakv/internal/keyspace"
)

// Summary describes a backup.
type Summary struct {
	SnapshotTS keyspace.Timestamp
	CreatedAt  time.Time
	KeyCount   int64
	FileSize   int64
	Checksum   uint64 // Of the whole file, which it identifies.
}

// writer writes one backup. Its writeBlock is safe for concurrent use.
type writer struct {
	compressor *zstd.Encoder

	mutex   sync.Mutex
	frames  frameWriter
	summary Summary
}

func newWriter(output io.Writer, version formatVersion, snapshotTS keyspace.Timestamp) (*writer, error) {
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithWindowSize(maxPayloadSize))
	if err != nil {
		return nil, err
	}
	createdAt := time.Now().Unix()
	w := &writer{
		compressor: compressor,
		frames:     frameWriter{version: version, output: output},
		summary:    Summary{SnapshotTS: snapshotTS, CreatedAt: time.Unix(createdAt, 0)},
	}
	header := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, snapshotTS), uint64(createdAt))
	if err := w.frames.writeFrame(headerFrame, header); err != nil {
		return nil, err
	}
	return w, w.frames.writeFrame(blockFrame, newIdentityBlock())
}

// newIdentityBlock returns a skippable zstd frame (RFC 8878, section 3.1.2). Without it, two backups
// could have the same first frames, and the rerun of a restore from a stream could mix their keys.
func newIdentityBlock() []byte {
	const skippableFrameMagic = 0x184D2A50
	id := rand.Text()
	frame := binary.LittleEndian.AppendUint32(nil, skippableFrameMagic)
	return append(binary.LittleEndian.AppendUint32(frame, uint32(len(id))), id...)
}

func (w *writer) writeBlock(entries block) error {
	payload := w.compressor.EncodeAll(entries.data, nil)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.summary.KeyCount += int64(entries.entryCount)
	return w.frames.writeFrame(blockFrame, payload)
}

// finish writes the trailer, after the last writeBlock has returned.
func (w *writer) finish() (Summary, error) {
	err := w.frames.writeFrame(trailerFrame, binary.LittleEndian.AppendUint64(nil, uint64(w.summary.KeyCount)))
	w.summary.FileSize, w.summary.Checksum = w.frames.offset, w.frames.checksum
	return w.summary, err
}
