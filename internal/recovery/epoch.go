package recovery

import (
	"time"

	"github.com/primakv/primakv/api/wire"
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

// Fence is what a replica stores of the events that make the data of other replicas obsolete. Both fields only rise.
type Fence struct {
	// Position voids a marker whose log ends before it.
	Position
	// Epoch is that of the latest forced election that was won. It supersedes a log that ends in an earlier one.
	Epoch uint64
}

// Merge returns the higher value of each field.
func (f Fence) Merge(other Fence) Fence {
	if f.IsBefore(other.Position) {
		f.Position = other.Position
	}
	f.Epoch = max(f.Epoch, other.Epoch)
	return f
}

// GetFence returns what the caller must store before its next vote or probe response.
func (s *State) GetFence() Fence { return Fence{s.record.fence, s.epoch} }

// RaiseFence merges a stored or received fence. It may end the replica's trust.
func (s *State) RaiseFence(fence Fence) {
	if s.record.fence.IsBefore(fence.Position) {
		s.raiseNodeFence(allNodes, fence.Position)
	}
	if fence.Epoch > s.epoch {
		if s.epoch = fence.Epoch; s.isSuperseded() {
			s.rejoin = rejoin{}
			s.setTrust(wire.ReplicaTrust_TRUST_RECOVERING)
		}
	}
}

// isSuperseded reports whether the log may hold committed entries that a forced election has discarded.
func (s *State) isSuperseded() bool { return GetEpoch(s.record.written.Term) < s.epoch }
