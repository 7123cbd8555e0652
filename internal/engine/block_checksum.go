package engine

import (
	"encoding/binary"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// After a checksum mismatch, Pebble v2.1.7 searches the block for a flipped bit, only to add it to the error. That takes up
// to 327,680 checksums of the block at each read, and cannot be cancelled. The engine therefore detects the mismatch first.
// See journal/bug-damaged-large-block-stalls-reads.md.

// minVerifiedReadSize exceeds the size of a table's footer. Each other read of a local table is exactly one block with
// its trailer. In a smaller block, Pebble's search takes about a millisecond at most.
const minVerifiedReadSize = 1 << 10

// verifyBlockChecksum returns a pebble.ErrCorruption if data, the result of a complete read at offset of the table at
// path, is a block whose checksum does not match.
func verifyBlockChecksum(data []byte, path string, offset int64) error {
	if len(data) < minVerifiedReadSize {
		return nil
	}
	payloadSize := len(data) - block.TrailerLen
	blockType, stored := data[payloadSize], binary.LittleEndian.Uint32(data[payloadSize+1:])
	checksummer := block.Checksummer{Type: block.ChecksumTypeCRC32c} // A pebble.DB writes no other type.
	if computed := checksummer.Checksum(data[:payloadSize], blockType); computed != stored {
		return fmt.Errorf("%w: checksum mismatch in the block of %d bytes at offset %d of %s: stored %08x, computed %08x",
			pebble.ErrCorruption, payloadSize, offset, filepath.Base(path), stored, computed)
	}
	return nil
}
