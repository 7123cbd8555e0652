package multiraft

import (
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// GetTerm implements Replica. The term is that of the last Ready, before which no vote is sent.
func (r *replica) GetTerm() *wire.ReplicaTerm {
	fence := r.recovery.GetFence()
	term := &wire.ReplicaTerm{ReplicaId: r.id, Term: r.store.Term, FenceTerm: fence.Term, FenceIndex: fence.Index}
	if r.leadership != nil {
		term.Voters = r.applied.Voters
	}
	return term
}

// GetLogProgress implements Replica.
func (r *replica) GetLogProgress() (commitIndex, replicatedIndex uint64) {
	if r.leadership != nil {
		replicatedIndex = r.getProgress(r.id).Match
		for _, p := range r.leadership.peers {
			replicatedIndex = min(replicatedIndex, r.getProgress(p.id).Match)
		}
	}
	return r.store.Commit, replicatedIndex
}

// reportTerm answers a GetTermRequest, which stands in for a heartbeat of the leader. A recovering
// replica refuses it, because it may have forgotten a vote in a higher term. So does one whose leader
// may have been restored, because only the response to a heartbeat shows that leader its lost time.
func (r *replica) reportTerm(call rpc.Call) {
	if !r.recovery.IsTrusted() || r.mayFollowRestoredLeader() {
		call.Fail(rpc.Errorf(wire.ErrorCode_UNAVAILABLE, "replica %d of group %d is recovering, or its leader was silent", r.id, r.group))
		return
	}
	call.Reply(&wire.Response{Body: &wire.Response_Term{Term: r.GetTerm()}})
}
