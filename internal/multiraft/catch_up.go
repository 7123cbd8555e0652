package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/primakv/primakv/internal/recovery"
	"github.com/primakv/primakv/internal/wire"
)

// The only running replica with the latest committed entries may be a learner or a removed one, which can win no
// election. A forced candidate copies those entries from it, or its checkpoint, before the election. Only committed
// entries are copied, so no leader of the epoch can contradict them. These messages have IsCatchUp.

// startCatchUpIfBehind takes a rejected vote, which names a committed entry only if its sender is no voter, or a probe
// response, which has an Index only if it is one.
func (r *replica) startCatchUpIfBehind(response *wire.RaftMessage) {
	if r.recovery.IsForced() && response.Index == 0 && r.store.getLast().IsBefore(recovery.Position{Term: response.CommitTerm, Index: response.Commit}) {
		r.requestCatchUp(response.From)
	}
}

// requestCatchUp asks the replica sourceID for the entries after the last committed one.
func (r *replica) requestCatchUp(sourceID uint64) {
	request := &wire.RaftMessage{Type: wire.RaftMessageType_RAFT_CATCH_UP_REQUEST, To: sourceID, Term: r.store.term, IsCatchUp: true}
	r.describeCommit(request)
	r.send(request)
}

// receiveCatchUp first adopts the term of message, because a log must have no entry above its replica's term.
func (r *replica) receiveCatchUp(message *wire.RaftMessage) {
	r.mergeFence(message)
	if r.updateStore(); r.leaderID != 0 || r.role == raft.StateCandidate || r.store.isEmpty() || r.isInstallingSnapshot() {
		return
	}
	if message.Term > r.store.term {
		r.step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &message.Term})
		r.updateStore()
	}
	switch {
	case message.Type == wire.RaftMessageType_RAFT_CATCH_UP_REQUEST:
		r.serveCatchUp(message)
	case message.Term < r.store.term: // The next request raises the sender's term.
	case message.Type == wire.RaftMessageType_RAFT_APPEND:
		r.appendCommittedEntries(message)
	case message.Type == wire.RaftMessageType_RAFT_SNAPSHOT_CHUNK:
		// A log that has the snapshot's last entry skips the snapshot, and continues from that entry.
		r.adoptCommit(&wire.RaftMessage{Commit: message.Chunk.State.AppliedIndex, CommitTerm: message.Chunk.State.AppliedTerm})
		r.receiveSnapshotChunk(message)
	case message.Type == wire.RaftMessageType_RAFT_SNAPSHOT_ACK && r.catchUpPeer != nil:
		r.catchUpPeer.ticksSinceResponse = 0
		r.handleSnapshotAck(r.catchUpPeer, message)
	}
}

// serveCatchUp serves only a replica that would still be a voter with the entries.
func (r *replica) serveCatchUp(request *wire.RaftMessage) {
	s, committed := r.store, recovery.Position{Term: request.CommitTerm, Index: request.Commit}
	switch {
	case !r.isVoter(request.From), committed.Index >= s.commit, !committed.IsBefore(s.getCommitted()), s.lacksEntry(committed):
	case committed.Index < s.baseIndex:
		r.startCatchUpSnapshot(request.From)
	default:
		r.send(&wire.RaftMessage{
			Type: wire.RaftMessageType_RAFT_APPEND, To: request.From, Term: s.term, IsCatchUp: true, Index: committed.Index, LogTerm: committed.Term,
			Entries: encodeEntries(mustSucceed(s.Entries(committed.Index+1, s.commit+1, maxMessageSize))), Commit: s.commit,
		})
	}
}

func (r *replica) appendCommittedEntries(message *wire.RaftMessage) {
	if message.Index != r.store.commit {
		return // It answers a repeated request.
	}
	r.step(decodeMessage(message))
	r.leaderID = message.From // Raft takes the sender of an append for the leader.
	r.forgetLeader()
	if r.updateStore(); r.store.commit < message.Commit {
		r.requestCatchUp(message.From)
	}
}

func (r *replica) startCatchUpSnapshot(recipientID uint64) {
	if p := r.catchUpPeer; p != nil && p.snapshot != nil || r.needsRepair() || !r.tryAcquireSnapshotSlot(recipientID) {
		return
	}
	// A leader of the same term counts its transfer IDs from 1.
	r.catchUpPeer = &peer{id: recipientID, snapshot: &outgoingSnapshot{id: r.worker.loop.Rand().Uint64() | 1<<63}}
	r.fillSnapshotWindow(r.catchUpPeer, r.catchUpPeer.snapshot)
}

func (r *replica) tickCatchUp() {
	if p := r.catchUpPeer; p != nil {
		p.ticksSinceResponse++
		r.tickOutgoingSnapshot(p)
	}
}
