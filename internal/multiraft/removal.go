package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

// A voter that has not learned that a removal is committed still counts the removed replica in its
// quorums. The removed replica therefore keeps its log and votes until every desired node has
// applied the removal, or one lost disk could leave the group without a majority.

// hasRemoved reports whether this replica has applied the removal of the replica id.
func (r *replica) hasRemoved(id uint64) bool {
	return !r.store.isEmpty() && r.applied.AppliedIndex >= keyspace.GetIncarnation(id) && !r.isVoter(id) && !r.isLearner(id)
}

// checkRemoval looks for proof that a replica that hears no leader has been removed. If its node is
// desired, the first message to its next incarnation destroys it, and the proof only prevents a vouch.
func (r *replica) checkRemoval() {
	if r.destroyIfUnneeded() || r.isDesired(r.id) && (r.recovery.isTrusted() || r.store.isEmpty()) {
		return
	}
	for _, nodeID := range r.getDesiredNodes() {
		if nodeID != keyspace.GetNodeID(r.id) {
			r.send(&wire.RaftMessage{Type: wire.RaftMessageType_RAFT_REMOVAL_QUERY, To: keyspace.MakeReplicaID(0, nodeID)})
		}
	}
}

func (r *replica) receiveRemovalQuery(query *wire.RaftMessage) {
	if r.hasRemoved(query.From) {
		r.runWhenDurable(func() { r.send(&wire.RaftMessage{Type: wire.RaftMessageType_RAFT_REMOVAL_PROOF, To: query.From}) })
	}
}

func (r *replica) receiveRemovalProof(proof *wire.RaftMessage) {
	if nodeID := keyspace.GetNodeID(proof.From); r.isDesired(proof.From) && !slices.Contains(r.removalWitnesses, nodeID) {
		r.removalWitnesses = append(r.removalWitnesses, nodeID)
		r.destroyIfUnneeded()
	}
}

// destroyIfUnneeded reports whether it destroyed the replica.
func (r *replica) destroyIfUnneeded() bool {
	lacksProof := func(nodeID uint32) bool { return !slices.Contains(r.removalWitnesses, nodeID) }
	switch {
	case r.isDesired(r.id):
	case r.store.isEmpty():
		r.worker.destroyReplica(r)
	case !slices.ContainsFunc(r.getDesiredNodes(), lacksProof):
		r.logger.Info("destroying removed replica")
		r.worker.destroyRemovedReplica(r)
	}
	return r.isClosed
}

// rejectAsRemoved refuses a pre-vote and names the last committed entry. A removed replica cannot
// campaign itself, so the candidate must learn that it no longer needs this vote.
func (r *replica) rejectAsRemoved(request *wire.RaftMessage) {
	r.send(&wire.RaftMessage{
		Type: wire.RaftMessageType_RAFT_PRE_VOTE_RESPONSE, To: request.From, Term: r.store.term, Reject: true,
		Commit: r.store.commit, LogTerm: r.store.termAt(r.store.commit),
	})
}

// adoptCommit commits the entry that a rejection from rejectAsRemoved names, if the log has it.
func (r *replica) adoptCommit(rejection *wire.RaftMessage) {
	isStoreCurrent := !r.raft.HasReady()
	if !isStoreCurrent || r.role != raft.StatePreCandidate || rejection.Commit <= r.store.commit ||
		rejection.Commit > r.store.lastIndex() || r.store.termAt(rejection.Commit) != rejection.LogTerm {
		return
	}
	// Raft takes a commit index only from a leader.
	r.step(decodeMessage(&wire.RaftMessage{
		Type: wire.RaftMessageType_RAFT_HEARTBEAT, From: rejection.From, To: r.id, Term: r.store.term, Commit: rejection.Commit,
	}))
	_ = r.raft.ForgetLeader() // It has no failure case.
}
