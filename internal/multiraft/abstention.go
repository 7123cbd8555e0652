package multiraft

import (
	"slices"
	"time"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

// An abstention tells a candidate that this node is the group's one lost disk, so that its other
// voters are intact. That is false if the replica was removed earlier, and a wiped node has no
// tombstone that records it. The abstention is therefore provisional, and counts only for a vouched
// candidate, until the desired nodes know of no committed entry that the candidate lacks, such as
// that removal. See journal/lost-state.md.

// maxWitnessCount is the number of desired nodes, the abstaining one included, that must confirm a
// candidate. Two may not know of a removal: the target of a move, and one on an old copy. Fewer
// desired nodes include no target, because placement adds a third replica before it moves one.
const maxWitnessCount = 3

// pendingAbstention is a vote or pre-vote request to an empty replica, while its answer is provisional.
type pendingAbstention struct {
	request   *wire.RaftMessage
	expiresAt time.Duration
	challenge uint64
	unproven  []uint32 // The desired nodes that have not sent a RAFT_LOG_PROOF.
	// allowedUnprovenCount is the length of unproven at which the abstention becomes final.
	allowedUnprovenCount int
	// earlierRunIDs is replica.witnessRunIDs as of the request.
	earlierRunIDs []uint64
}

// beginAbstention handles a vote or pre-vote request to an empty replica.
func (r *replica) beginAbstention(request *wire.RaftMessage) {
	if request.Type == wire.RaftMessageType_RAFT_VOTE {
		// Like a voter, it must follow no leader of an earlier term. Without a configuration, this message only raises the term.
		r.step(decodeMessage(&wire.RaftMessage{Type: wire.RaftMessageType_RAFT_TIMEOUT_NOW, From: request.From, To: r.id, Term: request.Term}))
	}
	provisional := makeAbstention(request, r.runID)
	provisional.IsProvisional = true
	r.send(provisional)
	desired, now := r.getDesiredNodes(), r.worker.loop.Now()
	pending := &pendingAbstention{
		request: request, expiresAt: now + r.worker.config.Timing.ElectionTimeout, challenge: drawNonce(r.worker.loop),
		unproven:             slices.DeleteFunc(slices.Clone(desired), func(nodeID uint32) bool { return nodeID == keyspace.GetNodeID(r.id) }),
		allowedUnprovenCount: max(0, len(desired)-maxWitnessCount), earlierRunIDs: r.witnessRunIDs,
	}
	// Earlier requests remain, because candidates may repeat theirs faster than the proofs arrive.
	r.abstentions = append(slices.DeleteFunc(r.abstentions, func(earlier *pendingAbstention) bool { return earlier.expiresAt < now }), pending)
	for _, nodeID := range pending.unproven {
		r.send(&wire.RaftMessage{
			Type: wire.RaftMessageType_RAFT_LOG_QUERY, To: keyspace.MakeReplicaID(0, nodeID), Challenge: pending.challenge,
			Index: request.Index, LogTerm: request.LogTerm, MapVersion: r.worker.topology.version,
		})
	}
	r.abstainIfProven(len(r.abstentions) - 1)
}

// receiveLogQuery answers for the node, whose replica r may be nil.
func (w *worker) receiveLogQuery(r *replica, query *wire.RaftMessage) {
	// Under a newer map, a node without data may have deleted the entries that would refute the log.
	isRefuted := w.topology.version > query.MapVersion
	if r != nil && !r.store.isEmpty() {
		isRefuted = r.isLogBehind(query, r.store.commit)
	}
	if !isRefuted {
		if w.runID == 0 {
			w.runID = drawNonce(w.loop)
		}
		w.send(&wire.RaftMessage{
			Type: wire.RaftMessageType_RAFT_LOG_PROOF, Group: query.Group, From: query.To, To: query.From, Challenge: query.Challenge, RunId: w.runID,
		})
	}
}

// receiveLogProof counts proof for a vote only if its sender has not restarted since the request, which a proof
// for the pre-vote shows. Otherwise each witness could answer from a lost disk, one after another.
func (r *replica) receiveLogProof(proof *wire.RaftMessage) {
	if !slices.Contains(r.witnessRunIDs, proof.RunId) {
		r.witnessRunIDs = append(r.witnessRunIDs, proof.RunId)
	}
	index := slices.IndexFunc(r.abstentions, func(pending *pendingAbstention) bool { return pending.challenge == proof.Challenge })
	if index < 0 {
		return
	}
	pending := r.abstentions[index]
	if pending.request.Type == wire.RaftMessageType_RAFT_PRE_VOTE || slices.Contains(pending.earlierRunIDs, proof.RunId) {
		pending.unproven = slices.DeleteFunc(pending.unproven, func(nodeID uint32) bool { return nodeID == keyspace.GetNodeID(proof.From) })
		r.abstainIfProven(index)
	}
}

// abstainIfProven sends the final answer for r.abstentions[index] if it has enough proofs.
func (r *replica) abstainIfProven(index int) {
	if pending := r.abstentions[index]; len(pending.unproven) <= pending.allowedUnprovenCount {
		r.abstentions = slices.Delete(r.abstentions, index, index+1)
		r.send(makeAbstention(pending.request, r.runID))
	}
}
