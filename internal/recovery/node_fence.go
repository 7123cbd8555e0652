package recovery

import (
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// A node that has moved may leave a running process behind, whose replica is trusted. Each fence therefore names the
// nodes that it was raised for, and ends the trust of any replica on them that has not reached it. Appends are withheld
// until the fence is raised, so such a replica learns of the fence before it can reach it. The trusted replicas of
// other nodes may lag. It is always safe to apply a fence to all nodes.

// allNodes is the node ID of a fence that applies to every node.
const allNodes = 0

// getNodeFence returns the position that a trusted replica on the node nodeID must have reached, according to the
// fields of a RaftMessage: its nodeFences and its fence.
func getNodeFence(nodeFences []*wire.NodeFence, fence Position, nodeID uint32) (required Position) {
	if len(nodeFences) == 0 {
		return fence
	}
	for _, nodeFence := range nodeFences {
		if position := getPosition(nodeFence); (nodeFence.NodeId == allNodes || nodeFence.NodeId == nodeID) && required.IsBefore(position) {
			required = position
		}
	}
	return required
}

func getPosition(fence *wire.NodeFence) Position { return Position{fence.Term, fence.Index} }

// getReplicaFence returns the position that the replica id must have reached to be trusted.
func (s *State) getReplicaFence(id uint64) Position {
	return getNodeFence(s.nodeFences, s.fence, keyspace.GetNodeID(id))
}

// knowsReplicaFence reports whether the sender of message knew getReplicaFence(id).
func (s *State) knowsReplicaFence(message *wire.RaftMessage, id uint64) bool {
	return !getNodeFence(message.NodeFences, getFence(message), keyspace.GetNodeID(id)).IsBefore(s.getReplicaFence(id))
}

// raiseForNode returns f with at least position for the node nodeID.
func (f Fence) raiseForNode(nodeID uint32, position Position) Fence {
	if !getNodeFence(f.NodeFences, f.Position, nodeID).IsBefore(position) {
		return f
	}
	fences := slices.Clone(f.NodeFences)
	if fences == nil {
		fences = []*wire.NodeFence{{NodeId: allNodes, Term: f.Term, Index: f.Index}}
	}
	fences = slices.DeleteFunc(fences, func(other *wire.NodeFence) bool {
		return (nodeID == allNodes || nodeID == other.NodeId) && !position.IsBefore(getPosition(other))
	})
	if f.NodeFences = nil; len(fences) > 0 {
		fences = append(fences, &wire.NodeFence{NodeId: nodeID, Term: position.Term, Index: position.Index})
		f.NodeFences = fences
	}
	if f.IsBefore(position) {
		f.Position = position
	}
	return f
}

func (s *State) raiseNodeFence(nodeID uint32, position Position) {
	s.setNodeFences(s.GetFence().raiseForNode(nodeID, position))
}

// setNodeFences adopts the positions of raised, none of which may be lower than the current one.
func (s *State) setNodeFences(raised Fence) {
	previous := s.getReplicaFence(s.replica.ID)
	s.fence, s.nodeFences = raised.Position, raised.NodeFences
	if required := s.getReplicaFence(s.replica.ID); previous.IsBefore(required) && s.reached.IsBefore(required) {
		s.rejoin = rejoin{leaderMessage: s.rejoin.leaderMessage} // Another process may have been accepted after this one.
		s.trust = wire.ReplicaTrust_TRUST_RECOVERING
	}
}

// RecordReplication reports that all members have reached position. If that includes the fence, it applies to all
// nodes from now on, which keeps messages short and lets `recover` detect a disk from before the fence.
func (s *State) RecordReplication(position Position) {
	if !position.IsBefore(s.fence) {
		s.raiseNodeFence(allNodes, s.fence)
	}
}

// GetReplicatedPosition returns the fence that applies to all nodes, which every member has therefore acknowledged.
func (s *State) GetReplicatedPosition() Position {
	return getNodeFence(s.nodeFences, s.fence, allNodes)
}

// RecordElection trusts the leader of term, unless a later term has fenced it.
func (s *State) RecordElection(term uint64) {
	if s.getReplicaFence(s.replica.ID).Term <= term {
		s.Trust()
	}
}
