package recovery

import (
	"math"
	"sync/atomic"

	"github.com/primakv/primakv/internal/keyspace"
)

// MarkerFormatVersion is the version of the layout of a Marker.
const MarkerFormatVersion = 2

// Marker holds the last durable entry and ballot of each group, in memory that outlives the process but is not copied with its
// disk. It can prove that a data directory is stale, but never that it is current. A Marker starts as zeros, and a nil
// Marker records nothing.
type Marker []MarkerSlot

// MarkerSlot holds two entries, so that a process that is killed while it writes one leaves the other.
type MarkerSlot struct {
	writeCount atomic.Uint64 // Its lowest bit is the index of the complete entry.
	entries    [2]Position
	ballot     atomic.Uint64
	// ballotWriteCount is the highest writeCount at which ballot is valid. An earlier release raises only writeCount, and
	// may meanwhile rebuild the replica without its vote, so that ballot would refute a current disk.
	ballotWriteCount atomic.Uint64
	_                [8]byte // No two slots share a cache line.
}

// Ballot orders the pairs of term and vote of a replica. Raft only raises it.
type Ballot uint64

// MakeBallot returns the Ballot of a replica in term.
func MakeBallot(term uint64, hasVoted bool) Ballot {
	if hasVoted {
		return Ballot(2*term + 1)
	}
	return Ballot(2 * term)
}

// GetTerm returns the term that MakeBallot has received.
func (b Ballot) GetTerm() uint64 { return uint64(b) / 2 }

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
		writeCount := slot.writeCount.Load()
		if slot.ballotWriteCount.Load() == writeCount {
			slot.ballotWriteCount.Store(writeCount + 1)
		}
		slot.entries[(writeCount+1)%2] = entry
		slot.writeCount.Add(1)
	}
}

// GetDurableBallot returns the last argument of SetDurableBallot for group, or 0 if an earlier release has written its slot since.
func (m Marker) GetDurableBallot(group keyspace.GroupID) Ballot {
	if m == nil || m[group].ballotWriteCount.Load() < m[group].writeCount.Load() {
		return 0
	}
	return Ballot(m[group].ballot.Load())
}

// SetDurableBallot must precede the sending of the vote in ballot.
func (m Marker) SetDurableBallot(group keyspace.GroupID, ballot Ballot) {
	if m != nil {
		slot := &m[group]
		slot.ballot.Store(uint64(ballot))
		slot.ballotWriteCount.Store(slot.writeCount.Load())
	}
}

// MarkStale raises the entry of group to the end of generation, which no log of that generation reaches.
func (m Marker) MarkStale(group keyspace.GroupID, generation uint64) {
	if end := (Position{keyspace.GetFirstTerm(generation+1) - 1, math.MaxUint64}); m.GetDurableEntry(group).IsBefore(end) {
		m.SetDurableEntry(group, end)
	}
}

// LimitDurableEntry must precede the deliberate removal of the entries of group after last.
func (m Marker) LimitDurableEntry(group keyspace.GroupID, last Position) {
	if last.IsBefore(m.GetDurableEntry(group)) {
		m.SetDurableEntry(group, last)
	}
}
