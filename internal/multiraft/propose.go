package multiraft

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// RequestProposal implements Replica.
func (r *replica) RequestProposal() {
	if r.leadership != nil {
		r.leadership.hasProposal = true
		r.worker.markDirty(r)
	}
}

// RequestUrgentProposal implements Replica.
func (r *replica) RequestUrgentProposal() {
	if r.leadership != nil {
		r.leadership.isUrgent = true
		r.RequestProposal()
	}
}

func (l *leadership) getProposalWindow() uint64 {
	if l.isUrgent {
		return urgentProposalWindow
	}
	return proposalWindow
}

// proposeControlEntry reports whether it appended an entry that the replica itself needs. Raft must have no Ready.
func (r *replica) proposeControlEntry() bool {
	switch {
	case !r.mayPropose():
		return false
	case r.isJoint() && !r.awaitsOwnChange():
		r.proposeConfiguration(new(raftpb.ConfChangeV2))
	case r.needsFenceEntry():
		r.appendEntry(nil)
	default:
		return false
	}
	return true
}

func (r *replica) mayPropose() bool {
	return r.leadership.isServing && !r.leadership.isTransferring && len(r.pendingApplies) == 0
}

func (r *replica) appendEntry(data []byte) {
	if err := r.raft.Propose(data); err != nil {
		panic(fmt.Sprintf("leader of group %d in term %d cannot propose: %v", r.group, r.store.term, err))
	}
	// reconcile takes the index of a change from the store, and may run before the next round of process.
	r.handleReady(r.takeReady())
}

// propose reports whether it asked the state machine for an entry. Raft must have no Ready.
func (r *replica) propose() bool {
	l := r.leadership
	if !l.hasProposal || !r.mayPropose() || r.store.lastIndex()-r.store.commit >= l.getProposalWindow() {
		return false
	}
	l.hasProposal, l.isUrgent = false, false
	if data := r.machine.TakeProposal(); len(data) > 0 {
		l.hasProposal = true
		r.appendEntry(data)
	}
	return true
}
