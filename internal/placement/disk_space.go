package placement

import (
	"slices"

	"github.com/primakv/primakv/internal/diskspace"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// listStoringNodes returns the nodes whose own reports show a complete copy. A leader may report one earlier, before the node's disk space includes it.
func listStoringNodes(replicas []*wire.ReplicaStatus) (nodeIDs []uint32) {
	for _, replica := range replicas {
		if nodeID := keyspace.GetNodeID(replica.ReplicaId); slices.Contains(replica.VoterNodeIds, nodeID) {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	return nodeIDs
}

// estimateShardSize returns the mean bytes of a shard replica on the nodes that report their size, or 0 if none does.
func (l *layout) estimateShardSize() int64 {
	var dataBytes, replicaCount int64
	for _, n := range l.nodes {
		if storedCount := n.replicaCount - n.incomingCount; storedCount > 0 && n.disk.GetDataBytes() > 0 {
			dataBytes, replicaCount = dataBytes+n.disk.DataBytes, replicaCount+int64(storedCount)
		}
	}
	return dataBytes / max(replicaCount, 1)
}

// hasRoomFor reports whether candidate stays above its disk reserve with a replica of g in place of excluded, which may be nil.
// Below it, all shards of candidate would refuse new data. It keeps a margin for its log, or as much as the fullest remaining
// member above its reserve has. The copy has priority only if g and all shards of candidate refuse new data anyway, and
// candidate gets no more replicas than the full member has: that member may be below its reserve only until its log is released.
func (l *layout) hasRoomFor(g *group, candidate, excluded *node) bool {
	if g.id == keyspace.MetadataGroup || l.shardSize == 0 {
		return true
	}
	size := int64(candidate.incomingCount+1) * l.shardSize
	margin := min(max(diskspace.GetFreeBytes(candidate.disk)-size, 0)/8, diskspace.MaxLogRetention)
	for _, member := range g.members {
		switch {
		case member == excluded:
		case !member.isBelowReserve():
			margin = min(margin, diskspace.ProjectHeadroom(member.disk, 0))
		case candidate.writableShardCount == 0 && candidate.replicaCount < member.replicaCount:
			return true
		}
	}
	return diskspace.ProjectHeadroom(candidate.disk, size) >= margin
}

func (n *node) isBelowReserve() bool { return diskspace.GetLevel(n.disk) >= diskspace.Full }

// FindBlockedReplacements reports for each group whether it has a dead member whose replica fits the disk of no spare node.
func FindBlockedReplacements(clusterMap *wire.ClusterMap, observation Observation) []bool {
	l := newLayout(clusterMap, observation)
	isBlocked := make([]bool, len(l.groups))
	for id, g := range l.groups {
		index := slices.IndexFunc(g.members, func(member *node) bool { return member.isActive && member.isLeaving })
		isSpare := func(n *node) bool { return n.isActive && n.isLive && !slices.Contains(g.members, n) }
		isBlocked[id] = index >= 0 && slices.ContainsFunc(l.nodes, isSpare) && l.chooseNode(g, g.members[index]) == nil
	}
	return isBlocked
}
