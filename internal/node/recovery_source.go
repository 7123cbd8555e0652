package node

import (
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// A recovery restarts each group from one replica, which may be its only copy. The node of that replica is a recovery source from
// before it stores the new generation until it has evidence of a second copy of all its groups. The cluster map is no such
// evidence, because it lists a node before that has any data. The identity's one writer stores the state, which orders its changes.

// setRecoverySource takes effect on disk with the next write of the identity.
func (n *Node) setRecoverySource(isSource bool) {
	if n.config.StoreRecoverySource != nil {
		n.identity.isRecoverySource, n.identity.hasUnstoredRecoverySource = isSource, true
	}
}

// clearRecoverySourceIfReplicated ends that state if report shows a second copy of each group.
func (n *Node) clearRecoverySourceIfReplicated(report *wire.NodeReport) {
	record := n.identity.record // Its map precedes n.ClusterMap() into a new generation.
	if n.identity.isRecoverySource && record.Phase == wire.InitPhase_PHASE_INITIALIZED && hasSecondCopyOfAllGroups(record.ClusterMap, report) {
		n.setRecoverySource(false)
		n.saveIdentity(record.Phase, record.NodeId, record.ClusterMap, nil)
	}
}

// hasSecondCopyOfAllGroups includes the assigned groups that report omits, since a recovery may still be creating their replicas.
func hasSecondCopyOfAllGroups(clusterMap *wire.ClusterMap, report *wire.NodeReport) bool {
	reportedGroups := make(map[keyspace.GroupID]bool, len(report.Replicas))
	for _, replica := range report.Replicas {
		if !hasSecondCopy(replica.Status, clusterMap.Generation) {
			return false
		}
		reportedGroups[replica.Status.Group] = true
	}
	for group, assigned := range clusterMap.Groups {
		if slices.Contains(assigned.NodeIds, report.NodeId) && !reportedGroups[keyspace.GroupID(group)] {
			return false
		}
	}
	return true
}

// hasSecondCopy reports whether another node has stored the group's committed log in generation. A leader on another node has it.
// A serving leader with a second voter has committed an entry with another node: the first of its term, or the end of that voter's promotion.
func hasSecondCopy(status *wire.ReplicaStatus, generation uint64) bool {
	switch {
	case status.LeaderNodeId == 0 || keyspace.GetGeneration(status.Term) != generation:
		return false
	case status.LeaderNodeId != keyspace.GetNodeID(status.ReplicaId):
		return true
	}
	return status.Serving && len(status.VoterNodeIds)-len(status.DemotedNodeIds) > 1
}
