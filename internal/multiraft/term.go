package multiraft

import (
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// GetTerm implements Replica. The term is that of the last Ready, before which no vote is sent.
func (r *replica) GetTerm() *wire.ReplicaTerm {
	fence := r.recovery.GetFence()
	term := &wire.ReplicaTerm{ReplicaId: r.id, Term: r.store.term, FenceTerm: fence.Term, FenceIndex: fence.Index}
	if r.leadership != nil {
		term.Voters = r.applied.Voters
	}
	return term
}

// reportTerm answers a GetTermRequest, which stands in for a heartbeat of the leader. A recovering
// replica refuses it, because it may have forgotten a vote in a higher term.
func (r *replica) reportTerm(call rpc.Call) {
	if !r.recovery.IsTrusted() {
		call.Fail(rpc.Errorf(wire.ErrorCode_UNAVAILABLE, "replica %d of group %d is recovering", r.id, r.group))
		return
	}
	call.Reply(&wire.Response{Body: &wire.Response_Term{Term: r.GetTerm()}})
}
