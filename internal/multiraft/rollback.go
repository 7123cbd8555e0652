package multiraft

import (
	"go.etcd.io/raft/v3"

	"github.com/primakv/primakv/internal/recovery"
	"github.com/primakv/primakv/internal/wire"
)

// recordAcknowledgement tells the recovery state of a leader that the member id has acknowledged matchIndex.
func (r *replica) recordAcknowledgement(id, matchIndex uint64) {
	position := recovery.Position{Term: r.store.term, Index: min(matchIndex, r.store.commit)}
	if r.isVoter(id) && r.store.termAt(position.Index) == position.Term {
		r.recovery.RecordAcknowledgement(id, position)
	}
}

// checkRollback ends the trust in all replicas of the node if message shows that one of them has been rolled back.
func (r *replica) checkRollback(message *wire.RaftMessage) {
	err := r.recovery.CheckRollback(message)
	if err == nil {
		return
	}
	r.logger.Warn("this node has returned to an earlier state, such as a snapshot of its machine; its replicas count again once they have caught up", "error", err)
	for _, w := range r.worker.host.workers {
		if w == r.worker {
			w.distrustReplicas()
		} else {
			w.loop.Post(w.distrustReplicas)
		}
	}
}

func (w *worker) distrustReplicas() {
	for _, r := range w.replicas {
		if r.recovery.Distrust(); r.raft.BasicStatus().RaftState == raft.StateLeader {
			r.stepDown()
		}
	}
}
