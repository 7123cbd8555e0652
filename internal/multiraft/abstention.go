package multiraft

import (
	"slices"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

// An abstention tells a candidate that this node is the group's one lost disk, so that its other
// voters are intact. That is false if the replica was removed earlier, and a wiped node has no
// tombstone that records it. The abstention is therefore provisional, and counts only for a vouched
// candidate, until the desired nodes know of no committed entry that the candidate lacks, such as
// that removal. See journal/lost-state.md.

// maxWitnessCount is the number of desired nodes, the abstaining one included, that must confirm a
// candidate. Two may not know of a removal: the target of a move, and one on an old copy.
const maxWitnessCount = 3

// pendingAbstention is the last vote or pre-vote request to an empty replica, while its answer is provisional.
type pendingAbstention struct {
	request   *wire.RaftMessage
	challenge uint64
	unproven  []uint32 // The desired nodes that have not sent a RAFT_LOG_PROOF.
	// allowedUnprovenCount is the length of unproven at which the abstention becomes final.
	allowedUnprovenCount int
}

// beginAbstention handles a vote or pre-vote request to an empty replica.
func (r *replica) beginAbstention(request *wire.RaftMessage) {
	provisional := makeAbstention(request)
	provisional.IsProvisional = true
	r.send(provisional)
	desired := r.getDesiredNodes()
	r.abstention = &pendingAbstention{
		request: request, challenge: drawNonce(r.worker.loop),
		unproven:             slices.DeleteFunc(slices.Clone(desired), func(nodeID uint32) bool { return nodeID == keyspace.GetNodeID(r.id) }),
		allowedUnprovenCount: max(0, len(desired)-maxWitnessCount),
	}
	for _, nodeID := range r.abstention.unproven {
		r.send(&wire.RaftMessage{
			Type: wire.RaftMessageType_RAFT_LOG_QUERY, To: keyspace.MakeReplicaID(0, nodeID), Challenge: r.abstention.challenge,
			Index: request.Index, LogTerm: request.LogTerm, MapVersion: r.worker.topology.version,
		})
	}
	r.abstainIfProven()
}

// receiveLogQuery answers for the node, whose replica r may be nil.
func (w *worker) receiveLogQuery(r *replica, query *wire.RaftMessage) {
	// Under a newer map, a node without data may have deleted the entries that would refute the log.
	isRefuted := w.topology.version > query.MapVersion
	if r != nil && !r.store.isEmpty() {
		isRefuted = r.isLogBehind(query, r.store.commit)
	}
	if !isRefuted {
		w.send(&wire.RaftMessage{Type: wire.RaftMessageType_RAFT_LOG_PROOF, Group: query.Group, From: query.To, To: query.From, Challenge: query.Challenge})
	}
}

func (r *replica) receiveLogProof(proof *wire.RaftMessage) {
	if pending := r.abstention; pending != nil && proof.Challenge == pending.challenge {
		pending.unproven = slices.DeleteFunc(pending.unproven, func(nodeID uint32) bool { return nodeID == keyspace.GetNodeID(proof.From) })
		r.abstainIfProven()
	}
}

func (r *replica) abstainIfProven() {
	if pending := r.abstention; len(pending.unproven) <= pending.allowedUnprovenCount {
		r.abstention = nil
		r.send(makeAbstention(pending.request))
	}
}
