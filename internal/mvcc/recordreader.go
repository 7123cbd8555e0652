package mvcc

import "github.com/primakv/primakv/internal/engine"

// seeksPerIterator keeps iterators short-lived. An open one retains flushed memtables, which Pebble
// subtracts from its block cache. See journal/mass-deletion.md.
const seeksPerIterator = 256

// recordReader looks up many data keys, and is fastest if they ascend.
type recordReader struct {
	space     engine.Space
	iterator  engine.Iterator
	seekCount int
}

// readRecord returns the record of dataKey, which is valid until the next call, or nil.
func (r *recordReader) readRecord(dataKey []byte) []byte {
	if r.seekCount%seeksPerIterator == 0 {
		r.close()
		r.iterator = newDataIterator(r.space, keyRange{})
	}
	if r.seekCount++; !r.iterator.SeekExact(dataKey) {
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
