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

// rejectAsRemoved refuses a pre-vote, names the last committed entry and adds those after the candidate's
// commit index. A removed replica cannot campaign itself, so the candidate must learn that it no longer
// needs this vote, and may have no other source for the entries.
func (r *replica) rejectAsRemoved(request *wire.RaftMessage) {
	rejection := &wire.RaftMessage{
		Type: wire.RaftMessageType_RAFT_PRE_VOTE_RESPONSE, To: request.From, Term: r.store.term, Reject: true,
		Commit: r.store.commit, LogTerm: r.store.termAt(r.store.commit), Index: request.Commit,
	}
	if request.Commit >= r.store.baseIndex && request.Commit < r.applied.AppliedIndex {
		rejection.Entries = encodeEntries(mustSucceed(r.store.Entries(request.Commit+1, r.applied.AppliedIndex+1, maxMessageSize)))
	}
	r.send(rejection)
}

// adoptCommit commits the entry that a rejection from rejectAsRemoved names if the log has it, and
// otherwise the entries of the rejection.
func (r *replica) adoptCommit(rejection *wire.RaftMessage) {
	s, isStoreCurrent := r.store, !r.raft.HasReady()
	if !isStoreCurrent || r.role != raft.StatePreCandidate || rejection.Commit <= s.commit {
		return
	}
	message := &wire.RaftMessage{From: rejection.From, Term: s.term}
	switch {
	case rejection.Commit <= s.lastIndex() && s.termAt(rejection.Commit) == rejection.LogTerm:
		message.Type, message.Commit = wire.RaftMessageType_RAFT_HEARTBEAT, rejection.Commit
	case len(rejection.Entries) > 0 && rejection.Index == s.commit && rejection.Term <= s.term:
		message.Type, message.Commit = wire.RaftMessageType_RAFT_APPEND, s.commit+uint64(len(rejection.Entries))
		message.Index, message.LogTerm, message.Entries = s.commit, s.termAt(s.commit), rejection.Entries
	default:
		return
	}
	r.stepAsLeader(message)
}
