package mvcc

import (
	"bytes"

	"github.com/primakv/primakv/internal/engine"
)

// seeksPerIterator keeps iterators short-lived. An open one retains flushed memtables, which Pebble
// subtracts from its block cache. See journal/mass-deletion.md.
const seeksPerIterator = 256

// recordReader looks up many data keys, and is fastest if they ascend.
type recordReader struct {
	space     engine.Space
	iterator  engine.Iterator
	seekCount int
	wasFound  bool // The previous key.
}

// readRecord returns the record of dataKey, which is valid until the next call, or nil. next is the
// state that replaces it.
func (r *recordReader) readRecord(dataKey []byte, next keyState) (record []byte, damage error) {
	if damage = engine.CatchDamage(func() { record = r.seekRecord(dataKey, next) }); damage != nil {
		r.seekCount, r.wasFound = 0, false // The next lookup replaces the iterator.
	}
	return record, damage
}

// mayHaveRecord is true if the record of dataKey exists or is unreadable.
func (r *recordReader) mayHaveRecord(dataKey []byte, next keyState) bool {
	record, damage := r.readRecord(dataKey, next)
	return record != nil || damage != nil
}

func (r *recordReader) seekRecord(dataKey []byte, next keyState) []byte {
	if r.seekCount%seeksPerIterator == 0 {
		r.close()
		r.iterator = newDataIterator(r.space, keyRange{})
	}
	if r.seekCount++; r.wasFound && !next.isLive {
		// Deleted keys tend to be adjacent, and Bloom filters then only add work.
		r.wasFound = r.iterator.SeekGE(dataKey) && bytes.Equal(r.iterator.Key(), dataKey)
	} else {
		r.wasFound = r.iterator.SeekExact(dataKey)
	}
	if !r.wasFound {
		return nil
	}
	return r.iterator.Value()
}

func (r *recordReader) close() {
	if r.iterator != nil {
		r.iterator.Close()
		r.iterator = nil
	}
}
