package mvcc

import (
	"encoding/binary"
	"slices"
)

const (
	outcomeIndexSize   = 8 + 4
	typicalRecordSize  = 28
	typicalOutcomeSize = outcomeIndexSize + typicalRecordSize
)

// outcomeBlock holds encoded outcomes in ascending order of StartTS. Invariant: it is not empty.
type outcomeBlock struct {
	startTSs []Timestamp
	offsets  []uint32 // Into records, by index in startTSs.
	records  []byte   // Length-prefixed, in order of arrival.

	isDirty bool // It has changed since the last checkpoint began.
	// checkpointNumber is the last checkpoint that captured the block, or 0. A captured block keeps
	// its maximum, which is its key in the engine.
	checkpointNumber uint64
}

// newOutcomeBlock returns a block with room for count outcomes, and for some that arrive late.
func newOutcomeBlock(count int) *outcomeBlock {
	count += count / 8
	return &outcomeBlock{
		startTSs: make([]Timestamp, 0, count),
		offsets:  make([]uint32, 0, count),
		records:  make([]byte, 0, count*typicalRecordSize),
		isDirty:  true,
	}
}

func (b *outcomeBlock) getMaxStartTS() Timestamp { return b.startTSs[len(b.startTSs)-1] }

func (b *outcomeBlock) getSize() int { return cap(b.startTSs)*outcomeIndexSize + cap(b.records) }

func (b *outcomeBlock) getRecord(index int) []byte {
	input := decoder(b.records[b.offsets[index]:])
	return input.readBytes()
}

// search returns the index of the first StartTS at or above startTS, which is usually near the end.
func (b *outcomeBlock) search(startTS Timestamp) int {
	const linearSearchLength = 16
	index := len(b.startTSs)
	for range linearSearchLength {
		if index == 0 || b.startTSs[index-1] < startTS {
			return index
		}
		index--
	}
	index, _ = slices.BinarySearch(b.startTSs[:index], startTS)
	return index
}

func (b *outcomeBlock) insert(startTS Timestamp, record []byte) {
	index := b.search(startTS)
	b.startTSs = slices.Insert(b.startTSs, index, startTS)
	b.offsets = slices.Insert(b.offsets, index, uint32(len(b.records)))
	b.records = appendBytes(b.records, record)
}

// copyRange returns a dirty block with the outcomes [start, end).
func (b *outcomeBlock) copyRange(start, end int) *outcomeBlock {
	result := newOutcomeBlock(end - start)
	result.checkpointNumber = b.checkpointNumber
	for index := start; index < end; index++ {
		result.insert(b.startTSs[index], b.getRecord(index))
	}
	return result
}

// appendEncoding appends each record after the difference between its StartTS and the previous one.
func (b *outcomeBlock) appendEncoding(buffer []byte) []byte {
	var previous Timestamp
	for index, startTS := range b.startTSs {
		buffer = appendBytes(binary.AppendUvarint(buffer, startTS-previous), b.getRecord(index))
		previous = startTS
	}
	return buffer
}

// findEncodedRecord returns the record of startTS in an encoded block, or nil.
func findEncodedRecord(block decoder, startTS Timestamp) []byte {
	for current := Timestamp(0); len(block) > 0 && current <= startTS; {
		current += block.readUvarint()
		if record := block.readBytes(); current == startTS {
			return record
		}
	}
	return nil
}
