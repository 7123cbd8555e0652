package multiraft

import (
	"github.com/primakv/primakv/internal/recovery"
	"github.com/primakv/primakv/internal/wire"
)

// incarnation orders the replicas that one node has held for one group. A replica ID contains a log index, and
// a forced election may shorten the log, so IDs are comparable only within an epoch.
type incarnation struct{ epoch, replicaID uint64 }

func (i incarnation) isBefore(other incarnation) bool {
	return i.epoch < other.epoch || i.epoch == other.epoch && i.replicaID < other.replicaID
}

// getRecipient returns the incarnation that a vote request or a leader's message addresses. A term can enter an
// epoch through a forced election that fails, which leaves the IDs as they are.
func getRecipient(message *wire.RaftMessage) incarnation {
	logTerm := message.Term
	if isVoteRequest(message) {
		logTerm = message.LogTerm
	}
	return incarnation{min(recovery.GetEpoch(logTerm), message.Epoch), message.To}
}

func (r *replica) getIncarnation() incarnation {
	return incarnation{max(r.addressedEpoch, min(recovery.GetEpoch(r.store.lastTerm()), r.recovery.GetFence().Epoch)), r.id}
}

// routeToIncarnation delivers a vote request or a leader's message. r is the node's replica of the group, or nil.
func (w *worker) routeToIncarnation(r *replica, message *wire.RaftMessage) {
	recipient := getRecipient(message)
	if r == nil || r.id != message.To {
		if r != nil && recipient.isBefore(r.getIncarnation()) || !w.tombstones[message.Group].isBefore(recipient) {
			return // The sender has not applied the removal of that incarnation. A replica that can win has.
		}
		// A node is added only after its earlier incarnation was removed.
		if r != nil {
			r.logger.Info("replacing replica with a later incarnation", "new_replica", message.To)
			w.destroyRemovedReplica(r)
		}
		r = w.startReplica(newStore(w.config, w.host.allocateSpace(), &wire.ReplicaState{Group: message.Group, ReplicaId: message.To}))
	}
	r.addressedEpoch = max(r.addressedEpoch, recipient.epoch)
	r.receive(message)
}
