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

// setShardSizes takes the size of each shard from storedBytes, but at least the mean, which is more recent and includes the
// files that belong to no replica.
func (l *layout) setShardSizes(storedBytes []int64) {
	meanSize := l.estimateShardSize()
	for _, shard := range l.groups[1:] {
		shard.addCounts(-1)
		if shard.storedBytes = meanSize; int(shard.id) < len(storedBytes) && storedBytes[shard.id] > 0 {
			shard.storedBytes = storedBytes[shard.id]
		}
		shard.size = max(meanSize, shard.storedBytes)
		shard.addCounts(+1)
	}
}

// hasRoomFor reports whether candidate stays above its disk reserve with a replica of g in place of excluded, which may be nil.
// Below it, all shards of candidate would refuse new data. It keeps a margin for its log, or as much as the fullest remaining
// member above its reserve has.
func (l *layout) hasRoomFor(g *group, candidate, excluded *node) bool {
	if g.size == 0 {
		return true
	}
	size := candidate.incomingBytes + g.size
	margin := candidate.computeLogMargin(size)
	for _, member := range g.members {
		switch {
		case member == excluded:
		case !member.isBelowReserve():
			margin = min(margin, diskspace.ProjectHeadroom(member.disk, 0))
		case g.mayUseReserve(candidate, member):
			return true
		}
	}
	return diskspace.ProjectHeadroom(candidate.disk, size) >= margin
}

// mayUseReserve reports whether a copy of g may take candidate below its reserve, as fullMember is. Only a repair may:
// balancing would merely make another node the full one. All shards of candidate must refuse new data anyway, and it gets
// no more replicas than fullMember has, which may be below its reserve only until its log is released.
//
// That count bounds no bytes if shards or disks differ, so candidate must also stay above diskspace.Critical.
// These shards do not grow, so their storedBytes suffice. The mean would keep small ones from a node of equal size.
func (g *group) mayUseReserve(candidate, fullMember *node) bool {
	return g.needsRepair() && candidate.writableShardCount == 0 && candidate.replicaCount < fullMember.replicaCount &&
		diskspace.GetLevel(diskspace.ProjectSpace(candidate.disk, candidate.incomingStoredBytes+g.storedBytes)) < diskspace.Critical
}

// countRepairBytes sets repairBytes and each ownRepairBytes.
func (l *layout) countRepairBytes() {
	for _, shard := range l.groups[1:] {
		if shard.needsRepair() {
			l.repairBytes += shard.size
			for _, member := range shard.members {
				member.ownRepairBytes += shard.size
			}
		}
	}
}

// hasRoomBesideRepairs reports whether candidate can take a replica of the healthy group g, and then every replica that a
// repair may assign to it. No move is ever undone to make room, so hasRoomFor must hold for those repairs with any margin.
func (l *layout) hasRoomBesideRepairs(g *group, candidate *node) bool {
	repairBytes := l.repairBytes - candidate.ownRepairBytes
	if g.size == 0 || repairBytes == 0 {
		return true
	}
	size := candidate.incomingBytes + g.size + repairBytes
	return diskspace.ProjectHeadroom(candidate.disk, size) >= candidate.computeLogMargin(size)
}

// computeLogMargin returns the most bytes of log that n retains after it stores size more bytes.
func (n *node) computeLogMargin(size int64) int64 {
	return min(max(diskspace.GetFreeBytes(n.disk)-size, 0)/8, diskspace.MaxLogRetention)
}

func (n *node) isBelowReserve() bool { return diskspace.GetLevel(n.disk) >= diskspace.Full }

// FindBlockedReplacements reports for each group whether the replica of a dead member, or one that it lacks, fits the disk of no spare node.
func FindBlockedReplacements(clusterMap *wire.ClusterMap, observation Observation) []bool {
	l := newLayout(clusterMap, observation)
	isBlocked := make([]bool, len(l.groups))
	for id, g := range l.groups {
		var deadMember *node
		if index := slices.IndexFunc(g.members, func(member *node) bool { return member.isActive && member.isLeaving }); index >= 0 {
			deadMember = g.members[index]
		}
		needsReplica := deadMember != nil || len(g.members) < GetReplicaCount(g.id, l.usableCount)
		isSpare := func(n *node) bool { return n.isActive && n.isLive && !slices.Contains(g.members, n) }
		isBlocked[id] = needsReplica && slices.ContainsFunc(l.nodes, isSpare) && l.chooseNode(g, deadMember) == nil
	}
	return isBlocked
}
