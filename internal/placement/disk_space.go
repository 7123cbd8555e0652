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
// Below it, all shards of candidate would refuse new data. If a remaining member already limits g like that, the copy has priority.
func (l *layout) hasRoomFor(g *group, candidate, excluded *node) bool {
	return g.id == keyspace.MetadataGroup || l.shardSize == 0 ||
		diskspace.HasRoomForReplicas(candidate.disk, int64(candidate.incomingCount+1)*l.shardSize) ||
		slices.ContainsFunc(g.members, func(member *node) bool { return member != excluded && !diskspace.HasRoomForReplicas(member.disk, 0) })
}
