package recovery

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// A snapshot of a virtual machine with its memory restores the marker, or the process itself, together with the disk.
// Only the peers can then know of a later state. The leader tells all members which committed entry each voter has
// acknowledged, and every message returns that entry to its recipient. No log loses a committed entry except by a rollback.

// maxAcknowledgementCount is the size of the largest joint configuration.
const maxAcknowledgementCount = 6

// acknowledgements names, for some nodes, a committed entry of one term that the node's replica has acknowledged.
type acknowledgements struct {
	term uint64
	// entries is immutable and descending. Each has the layout of a replica ID, with the log index as the incarnation.
	entries []uint64
}

// getIndex returns 0 if a has no entry for nodeID.
func (a acknowledgements) getIndex(nodeID uint32) uint64 {
	for _, entry := range a.entries {
		if keyspace.GetNodeID(entry) == nodeID {
			return keyspace.GetIncarnation(entry)
		}
	}
	return 0
}

// merge keeps only the later term. The quorum that has committed an entry of that term has all earlier committed entries.
func (a acknowledgements) merge(term uint64, entries ...uint64) acknowledgements {
	for _, entry := range entries {
		if term > a.term {
			a = acknowledgements{term: term}
		}
		if nodeID := keyspace.GetNodeID(entry); term == a.term && keyspace.GetIncarnation(entry) > a.getIndex(nodeID) {
			merged := append(make([]uint64, 0, len(a.entries)+1), a.entries...)
			merged = append(slices.DeleteFunc(merged, func(other uint64) bool { return keyspace.GetNodeID(other) == nodeID }), entry)
			slices.Sort(merged)
			slices.Reverse(merged)
			a.entries = merged[:min(len(merged), maxAcknowledgementCount)]
		}
	}
	return a
}

// markerAcknowledgements is the part of a MarkerSlot that holds the acknowledgements of the other nodes.
type markerAcknowledgements struct {
	term    atomic.Uint64
	entries [4]atomic.Uint64 // 0 is unused.
}

func (m *markerAcknowledgements) load() (a acknowledgements) {
	for index := range m.entries {
		a = a.merge(m.term.Load(), m.entries[index].Load())
	}
	return a
}

// store never leaves an entry with another term than its own, even if the process is killed.
func (m *markerAcknowledgements) store(a acknowledgements, ownNodeID uint32) {
	if m.term.Load() != a.term {
		for index := range m.entries {
			m.entries[index].Store(0)
		}
		m.term.Store(a.term)
	}
	index := 0
	for _, entry := range a.entries {
		if keyspace.GetNodeID(entry) != ownNodeID && index < len(m.entries) {
			m.entries[index].Store(entry)
			index++
		}
	}
}

// RecordAcknowledgement tells a leader that the replica id durably holds the committed entry at position.
func (s *State) RecordAcknowledgement(id uint64, position Position) {
	s.mergeAcknowledgements(position.Term, keyspace.MakeReplicaID(position.Index, keyspace.GetNodeID(id)))
}

func (s *State) mergeAcknowledgements(term uint64, entries ...uint64) {
	if merged := s.acknowledgements.merge(term, entries...); merged.term != s.acknowledgements.term || !slices.Equal(merged.entries, s.acknowledgements.entries) {
		s.acknowledgements = merged
		s.slot.acknowledgements.store(merged, keyspace.GetNodeID(s.replica.ID))
	}
}

// stampAcknowledgements adds those of all nodes only to heartbeats and elections, so that appends stay short.
func (s *State) stampAcknowledgements(message *wire.RaftMessage) {
	message.AcknowledgedTerm, message.RecipientAcknowledgedIndex = s.acknowledgements.term, s.acknowledgements.getIndex(keyspace.GetNodeID(message.To))
	switch message.Type {
	case wire.RaftMessageType_RAFT_HEARTBEAT, wire.RaftMessageType_RAFT_PRE_VOTE, wire.RaftMessageType_RAFT_PRE_VOTE_RESPONSE,
		wire.RaftMessageType_RAFT_VOTE, wire.RaftMessageType_RAFT_VOTE_RESPONSE:
		message.Acknowledgements = s.acknowledgements.entries
	}
}

// CheckRollback must follow MergeFence. If it returns an error, the node has returned to an earlier state, and
// the caller must call Distrust for each of the node's replicas, and for this one before it handles message.
func (s *State) CheckRollback(message *wire.RaftMessage) error {
	s.mergeAcknowledgements(message.AcknowledgedTerm, message.Acknowledgements...)
	last, acknowledged := s.record.written, Position{message.AcknowledgedTerm, message.RecipientAcknowledgedIndex}
	if !s.hasValidMarker() || acknowledged.Index == 0 || !last.IsBefore(acknowledged) {
		return nil
	}
	return fmt.Errorf("the log ends at index %d in term %d, but this node has acknowledged index %d in term %d", last.Index, last.Term, acknowledged.Index, acknowledged.Term)
}

// Distrust starts a new recovery, as a restart without a marker does. The caller must end a leadership.
func (s *State) Distrust() {
	s.runID, s.rejoin, s.election, s.minForcedEpoch, s.electorTerm = s.drawID(), rejoin{}, election{}, 0, 0
	s.setTrust(wire.ReplicaTrust_TRUST_RECOVERING)
}
