package recovery

import (
	"sync/atomic"

	"github.com/primakv/primakv/internal/keyspace"
)

// MarkerFormatVersion is the version of the layout of a Marker.
const MarkerFormatVersion = 2

// Marker holds the last durable entry of each group, in memory that outlives the process but is not copied with its
// disk. It can prove that a data directory is stale, but never that it is current. A Marker starts as zeros, and a nil
// Marker records nothing.
type Marker []MarkerSlot

// MarkerSlot holds two entries, so that a process that is killed while it writes one leaves the other.
type MarkerSlot struct {
	writeCount atomic.Uint64 // Its lowest bit is the index of the complete entry.
	entries    [2]Position
	_          [24]byte // No two slots share a cache line.
}

// GetDurableEntry returns the last argument of SetDurableEntry for group, or the zero Position.
func (m Marker) GetDurableEntry(group keyspace.GroupID) Position {
	if m == nil {
		return Position{}
	}
	slot := &m[group]
	return slot.entries[slot.writeCount.Load()%2]
}

// SetDurableEntry must precede the acknowledgement of entry, on the event loop of group.
func (m Marker) SetDurableEntry(group keyspace.GroupID, entry Position) {
	if m != nil {
		slot := &m[group]
		slot.entries[(slot.writeCount.Load()+1)%2] = entry
		slot.writeCount.Add(1)
	}
}

// LimitDurableEntry must precede the deliberate removal of the entries of group after last.
func (m Marker) LimitDurableEntry(group keyspace.GroupID, last Position) {
	if last.IsBefore(m.GetDurableEntry(group)) {
		m.SetDurableEntry(group, last)
	}
}
