package backup

import (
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

func newWriter(output io.Writer, snapshotTS keyspace.Timestamp) (*writer, error) {
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithWindowSize(maxPayloadSize))
	if err != nil {
		return nil, err
	}
	createdAt := time.Now().Unix()
	w := &writer{
		compressor: compressor,
		frames:     frameWriter{output: output},
		summary:    Summary{SnapshotTS: snapshotTS, CreatedAt: time.Unix(createdAt, 0)},
	}
	header := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, snapshotTS), uint64(createdAt))
	return w, w.frames.writeFrame(headerFrame, header)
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
