package recovery

import (
	"slices"
	"time"

	"github.com/primakv/primakv/internal/wire"
)

// The high bits of a Raft term are its epoch. It is 0 until the group's first forced election.
const (
	epochShift = 24
	// epochsPerSecond converts an operator's clock to an epoch.
	epochsPerSecond = 100
	// maxEpochStep bounds the random step that separates the epochs of candidates that do not know of each other.
	maxEpochStep = 64
	// MaxUnixTimeMs is the latest clock that ConvertTimeToEpoch accepts. Its terms fit 63 bits.
	MaxUnixTimeMs = 5_000_000_000_000
)

// GetEpoch returns the epoch of term.
func GetEpoch(term uint64) uint64 { return term >> epochShift }

// ConvertTimeToEpoch returns the lowest epoch of a recovery at unixTimeMs.
func ConvertTimeToEpoch(unixTimeMs uint64) uint64 {
	return unixTimeMs / uint64(time.Second.Milliseconds()/epochsPerSecond)
}

// Fence is what a replica stores of the events that make the data of other replicas obsolete. All fields only rise.
type Fence struct {
	// Position ends the trust in a process whose log has not reached it. See node_fence.go.
	Position
	// Epoch is that of the latest forced election whose winner has synced its first entry. It supersedes a log that
	// ends in an earlier one.
	Epoch uint64
	// NodeFences is immutable. It is nil if Position applies to all nodes, and otherwise that is its maximum.
	NodeFences []*wire.NodeFence
}

// EncodedFence is a wire.RaftMessage, a wire.ReplicaState or a wire.LogRecord.
type EncodedFence interface {
	GetFenceTerm() uint64
	GetFenceIndex() uint64
	GetEpoch() uint64
	GetNodeFences() []*wire.NodeFence
}

// DecodeFence returns the fence in encoded.
func DecodeFence(encoded EncodedFence) Fence {
	return Fence{Position{encoded.GetFenceTerm(), encoded.GetFenceIndex()}, encoded.GetEpoch(), encoded.GetNodeFences()}
}

// IsEqual reports whether all fields of f and other are equal.
func (f Fence) IsEqual(other Fence) bool {
	return f.Position == other.Position && f.Epoch == other.Epoch && slices.EqualFunc(f.NodeFences, other.NodeFences, func(a, b *wire.NodeFence) bool {
		return a.NodeId == b.NodeId && getPosition(a) == getPosition(b)
	})
}

// Merge returns the higher epoch, and the higher position for each node.
func (f Fence) Merge(other Fence) Fence {
	if len(other.NodeFences) == 0 {
		f = f.raiseForNode(allNodes, other.Position)
	}
	for _, nodeFence := range other.NodeFences {
		f = f.raiseForNode(nodeFence.NodeId, getPosition(nodeFence))
	}
	f.Epoch = max(f.Epoch, other.Epoch)
	return f
}

// GetFence returns what the caller must store before its next vote or probe response.
func (s *State) GetFence() Fence { return Fence{s.fence, s.epoch, s.nodeFences} }

// RaiseFence merges a stored or received fence. It may end the replica's trust.
func (s *State) RaiseFence(fence Fence) {
	s.setNodeFences(s.GetFence().Merge(fence))
	if fence.Epoch > s.epoch {
		if s.epoch = fence.Epoch; s.isSuperseded() {
			s.rejoin = rejoin{}
			s.trust = wire.ReplicaTrust_TRUST_RECOVERING
		}
	}
}

// GetEntryEpoch returns the epoch that the caller must store atomically with an entry of term: that of a forced election
// that this replica has won, and otherwise 0. Stored before the entry, it could supersede every log of the group.
// Stored after it, the entry could win an ordinary election against the replicas that it must supersede.
func (s *State) GetEntryEpoch(term uint64) uint64 {
	if term != s.wonForcedTerm {
		return 0
	}
	return GetEpoch(term)
}

// HasSyncedEpoch reports whether the log durably ends in the epoch of term, or in a later one. Until then, the leader
// of term must send nothing: after its crash, all logs could end before an epoch that its followers have stored.
func (s *State) HasSyncedEpoch(term uint64) bool {
	return GetEpoch(s.durable.Term) >= GetEpoch(term)
}

// isSuperseded reports whether the log may hold committed entries that a forced election has discarded.
func (s *State) isSuperseded() bool { return GetEpoch(s.written.Term) < s.epoch }
