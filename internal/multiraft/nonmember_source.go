package multiraft

import (
	"maps"
	"slices"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

// A removed replica that still has its checkpoint may hold the only readable copy of a range. Neither the configuration nor
// the cluster map names its node, so an assembly searches for it. See journal/bug-only-copy-on-removed-replica.md.

// searchNonmemberSources sends a request to each node that is not yet a source. Only a node with a replica of the group
// responds. The request has the index 0, and so causes neither a checkpoint nor a replay.
func (r *replica) searchNonmemberSources() {
	sourceNodeIDs := keyspace.ListNodeIDs(r.listSources())
	for _, nodeID := range slices.Sorted(maps.Keys(r.worker.topology.addresses)) {
		if !slices.Contains(sourceNodeIDs, nodeID) {
			r.send(&wire.RaftMessage{
				Type: wire.RaftMessageType_RAFT_RECORD_REQUEST, To: keyspace.MakeReplicaID(0, nodeID), RecordRequest: &wire.RecordRequest{Start: []byte(recordsStart)},
			})
		}
	}
}

// addNonmemberSource makes the sender of a record response the last source of the assembly, unless it is a source already.
func (r *replica) addNonmemberSource(senderID uint64) {
	if a := r.damage.assembly; r.isAssembling(a) && !slices.Contains(r.listSources(), senderID) {
		a.nonmemberIDs, a.sourceIDs = append(a.nonmemberIDs, senderID), append(a.sourceIDs, senderID)
	}
}
