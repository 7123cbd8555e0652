package multiraft

import (
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// A voter that has not learned that a removal is committed still counts the removed replica in its
// quorums. The removed replica therefore keeps its log and votes until every desired node has
// applied the removal, or one lost disk could leave the group without a majority. It also stays while a
// desired node reports damage, because an assembly may need its checkpoint.

// hasRemoved reports whether this replica has applied the removal of the replica id.
func (r *replica) hasRemoved(id uint64) bool {
	return !r.store.IsEmpty() && r.hasReachedGeneration() && r.applied.AppliedIndex >= keyspace.GetIncarnation(id) && !r.isMember(id)
}

// hasSuperseded reports whether the sender of a probe from checkRemoval is no member since a recovery. That
// may have discarded its addition, and its ID may exceed every index of the log.
func (r *replica) hasSuperseded(probe *wire.RaftMessage) bool {
	return probe.LogTerm != 0 && keyspace.GetGeneration(probe.LogTerm) < keyspace.GetGeneration(r.applied.AppliedTerm) && !r.isMember(probe.From) && !r.isDesired(probe.From)
}

// checkRemoval asks whether a replica that hears no leader has been removed. If its node is
// desired, the first message to its next incarnation destroys it.
func (r *replica) checkRemoval() {
	if r.destroyIfUnneeded() || r.isDesired(r.id) {
		return
	}
	for _, nodeID := range r.getDesiredNodes() {
		if nodeID != keyspace.GetNodeID(r.id) {
			r.send(&wire.RaftMessage{Type: wire.RaftMessageType_RAFT_PROBE, To: keyspace.MakeReplicaID(0, nodeID), LogTerm: r.store.GetLastTerm()})
		}
	}
}

func (r *replica) recordRemovalApplied(nodeID uint32) {
	if slices.Contains(r.getDesiredNodes(), nodeID) && !slices.Contains(r.removalAppliedNodeIDs, nodeID) {
		r.removalAppliedNodeIDs = append(r.removalAppliedNodeIDs, nodeID)
		r.destroyIfUnneeded()
	}
}

func (r *replica) recordPeerDamage(probeResponse *wire.RaftMessage) {
	senderNodeID := keyspace.GetNodeID(probeResponse.From)
	r.damagedNodeIDs = slices.DeleteFunc(r.damagedNodeIDs, func(nodeID uint32) bool { return nodeID == senderNodeID })
	if probeResponse.RepairIndex != 0 {
		r.damagedNodeIDs = append(r.damagedNodeIDs, senderNodeID)
	}
}

// destroyIfUnneeded reports whether it destroyed the replica.
func (r *replica) destroyIfUnneeded() bool {
	mayNeedReplica := func(nodeID uint32) bool {
		return !slices.Contains(r.removalAppliedNodeIDs, nodeID) || slices.Contains(r.damagedNodeIDs, nodeID)
	}
	switch {
	case r.isDesired(r.id):
	case r.store.IsEmpty():
		r.worker.destroyReplica(r)
	case !slices.ContainsFunc(r.getDesiredNodes(), mayNeedReplica):
		r.logger.Info("destroying removed replica")
		r.worker.destroyRemovedReplica(r)
	}
	return r.isClosed
}
