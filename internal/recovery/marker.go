package recovery

import (
	"sync/atomic"

	"github.com/primakv/primakv/internal/keyspace"
)

// MarkerFormatVersion is the version of the layout of a Marker.
const MarkerFormatVersion = 1

// Marker holds one slot per group, in memory that outlives the process but is not copied with its disk. It
// starts as zeros. A nil Marker records nothing.
type Marker []MarkerSlot

// MarkerSlot holds two records, so that a process that is killed while it writes one leaves the other.
type MarkerSlot struct {
	writeCount atomic.Uint64 // Its lowest bit is the index of the complete record.
	records    [2]markerRecord
	// acknowledgements completes the last cache line, so that no two slots share one.
	acknowledgements markerAcknowledgements
}

// markerRecord bounds what the disk of a replica can hold after a crash. elector.go reserves some values of its fields.
type markerRecord struct {
	durable DiskState // Covers every vote and acknowledgement that the replica has sent.
	written Position  // At or after each entry that may have reached the disk.
	fence   Position
}

// GetSlot returns the slot of group, which only that group's event loop may use.
func (m Marker) GetSlot(group keyspace.GroupID) *MarkerSlot {
	if m == nil {
		return new(MarkerSlot)
	}
	return &m[group]
}

// GetDurableEntry returns the last entry that the replica of group has reported as durable, or the zero Position.
func (m Marker) GetDurableEntry(group keyspace.GroupID) Position {
	return m.GetSlot(group).load().durable.Last
}

func (s *MarkerSlot) load() markerRecord { return s.records[s.writeCount.Load()%2] }

func (s *MarkerSlot) store(record markerRecord) {
	s.records[(s.writeCount.Load()+1)%2] = record
	s.writeCount.Add(1)
}

// matches reports whether disk has all that the record's process promised. A log that ends after written
// comes from a later process on another host, whose promises the record lacks.
func (r markerRecord) matches(disk DiskState) bool {
	hasVote := disk.Term > r.durable.Term || disk.Term == r.durable.Term && (r.durable.Vote == 0 || disk.Vote|inheritedVoteFlag == r.durable.Vote|inheritedVoteFlag)
	return disk.ReplicaID == r.durable.ReplicaID && hasVote && !disk.Last.IsBefore(r.durable.Last) && !r.written.IsBefore(disk.Last)
}
