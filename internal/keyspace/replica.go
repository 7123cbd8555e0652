package keyspace

import "slices"

// A replica ID is incarnation<<nodeIDBits | node ID. The incarnation is the index of the entry that
// added the replica, or 0 for a first voter, so a group never uses an ID twice.
const nodeIDBits = 20

// MaxNodeID is the highest node ID that a replica ID can hold.
const MaxNodeID = 1<<nodeIDBits - 1

// MakeReplicaID returns the ID of the replica that the entry at index incarnation adds on nodeID.
func MakeReplicaID(incarnation uint64, nodeID uint32) uint64 {
	return incarnation<<nodeIDBits | uint64(nodeID)
}

// GetNodeID returns the node that holds the replica replicaID.
func GetNodeID(replicaID uint64) uint32 { return uint32(replicaID & MaxNodeID) }

// ListNodeIDs returns the nodes that hold replicaIDs, in ascending order.
func ListNodeIDs(replicaIDs []uint64) (nodeIDs []uint32) {
	for _, id := range replicaIDs {
		nodeIDs = append(nodeIDs, GetNodeID(id))
	}
	slices.Sort(nodeIDs)
	return nodeIDs
}

// GetIncarnation returns the incarnation of the replica replicaID.
func GetIncarnation(replicaID uint64) uint64 { return replicaID >> nodeIDBits }
