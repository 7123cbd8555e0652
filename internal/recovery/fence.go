package recovery

import (
	"slices"

	"github.com/primakv/primakv/internal/wire"
)

// Fence is what a replica stores of the events that make the data of other replicas obsolete. All fields only rise.
type Fence struct {
	// Position ends the trust in a process whose log has not reached it. See node_fence.go.
	Position
	// NodeFences is immutable. It is nil if Position applies to all nodes, and otherwise that is its maximum.
	NodeFences []*wire.NodeFence
}

// EncodedFence is a wire.RaftMessage, a wire.ReplicaState or a wire.LogRecord.
type EncodedFence interface {
	GetFenceTerm() uint64
	GetFenceIndex() uint64
	GetNodeFences() []*wire.NodeFence
}

// DecodeFence returns the fence in encoded.
func DecodeFence(encoded EncodedFence) Fence {
	return Fence{Position{encoded.GetFenceTerm(), encoded.GetFenceIndex()}, encoded.GetNodeFences()}
}

// IsEqual reports whether all fields of f and other are equal.
func (f Fence) IsEqual(other Fence) bool {
	return f.Position == other.Position && slices.EqualFunc(f.NodeFences, other.NodeFences, func(a, b *wire.NodeFence) bool {
		return a.NodeId == b.NodeId && getPosition(a) == getPosition(b)
	})
}

// Merge returns the higher position for each node.
func (f Fence) Merge(other Fence) Fence {
	if len(other.NodeFences) == 0 {
		f = f.raiseForNode(allNodes, other.Position)
	}
	for _, nodeFence := range other.NodeFences {
		f = f.raiseForNode(nodeFence.NodeId, getPosition(nodeFence))
	}
	return f
}

// GetFence returns what the caller must store before its next vote or probe response.
func (s *State) GetFence() Fence { return Fence{s.fence, s.nodeFences} }

// RaiseFence merges a stored or received fence. It may end the replica's trust.
func (s *State) RaiseFence(fence Fence) {
	s.setNodeFences(s.GetFence().Merge(fence))
}
