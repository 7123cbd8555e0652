package multiraft

import (
	"slices"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/recovery"
)

// This file connects a replica to package recovery, which has the rules for restarts and lost disks.

func (s *store) getLast() recovery.Position {
	return recovery.Position{Term: s.lastTerm(), Index: s.lastIndex()}
}

func (s *store) getDiskState() recovery.DiskState {
	return recovery.DiskState{ReplicaID: s.checkpoint.ReplicaId, Term: s.term, Vote: s.vote, Last: s.getLast()}
}

// GetCommitted implements recovery.Log.
func (s *store) GetCommitted() recovery.Position {
	return recovery.Position{Term: s.termAt(s.commit), Index: s.commit}
}

// Contradicts implements recovery.Log.
func (s *store) Contradicts(position recovery.Position) bool {
	return position.Index >= s.baseIndex && s.termAt(position.Index) != position.Term
}

// startReplica adds the first replica on s of this process.
func (w *worker) startReplica(s *store) *replica {
	state := recovery.Start(w.loop.Rand(), w.config.Marker.GetSlot(s.group), s.getDiskState())
	if !w.topology.isReplicated {
		state.Trust() // No peer can have a later state.
	}
	return w.addReplica(s, state)
}

// forceTrust skips a replica that is known to be removed: its disk is current, but its log is not.
func (r *replica) forceTrust() {
	if r.store.isEmpty() || len(r.removalAppliedNodeIDs) > 0 {
		return
	}
	r.recovery.Force()
	if r.leaderID == 0 {
		r.campaignSoon()
	}
}

// checkLeaderMessage asks the sender of message for a rejoin if one is due, and reports whether Raft may receive message.
func (r *replica) checkLeaderMessage(message *wire.RaftMessage) bool {
	if err := r.recovery.CheckLog(message, r.store); err != nil {
		r.logger.Warn("the replica has lost state", "error", err)
	}
	if request := r.recovery.MakeRejoinRequest(message, r.store); request != nil {
		r.send(request)
	}
	return r.recovery.MayFollow(message.Term)
}

func (r *replica) describeLeader(p *peer) recovery.Leader {
	return recovery.Leader{
		ID: r.id, Term: r.store.term, VoterSets: r.listVoterSets(), Log: r.store, Send: r.send, PeerID: p.id, PeerMatchIndex: r.getProgress(p.id).Match,
	}
}

func (r *replica) receiveRejoinRequest(request *wire.RaftMessage) {
	if p := r.findPeer(request); p != nil {
		p.isTrusted = false
		r.recovery.HandleRejoinRequest(request, &p.recovery, r.describeLeader(p))
		r.worker.markDirty(r)
	}
}

// raisePendingFences continues the rejoins whose entries are committed. A damaged leader does not wait for that:
// it can send no snapshot, so it may commit nothing without the rejoining peer.
func (r *replica) raisePendingFences() {
	for _, p := range r.leadership.peers {
		if index := p.recovery.GetPendingFenceIndex(); index != 0 && (index <= r.store.commit || r.needsRepair()) {
			r.recovery.RaisePendingFence(&p.recovery, r.describeLeader(p))
		}
	}
}

func (r *replica) needsFenceEntry() bool {
	return slices.ContainsFunc(r.leadership.peers, func(p *peer) bool { return p.recovery.GetPendingFenceIndex() > r.store.lastIndex() })
}

func (r *replica) hasPendingFence(peerID uint64) bool {
	return r.leadership != nil &&
		slices.ContainsFunc(r.leadership.peers, func(p *peer) bool { return p.id == peerID && p.recovery.GetPendingFenceIndex() != 0 })
}

func (r *replica) receiveRejoinResponse(response *wire.RaftMessage) {
	if response.Term >= r.store.term && r.recovery.HandleRejoinResponse(response) {
		// It also serves as a heartbeat, whose response makes the leader resume replication at once.
		r.receiveFromLeader(&wire.RaftMessage{Type: wire.RaftMessageType_RAFT_HEARTBEAT, From: response.From, To: r.id, Term: response.Term})
	}
}

// receiveProbe answers for the node, whose replica r may be nil.
func (w *worker) receiveProbe(r *replica, probe *wire.RaftMessage) {
	response := &wire.RaftMessage{
		Type: wire.RaftMessageType_RAFT_PROBE_RESPONSE, To: probe.From, Challenge: probe.Challenge, MapVersion: w.topology.version,
	}
	if r == nil {
		response.Group, response.From, response.RunId = probe.Group, probe.To, w.runID
		w.send(response)
		return
	}
	if r.recovery.MergeFence(probe); r.recovery.MayFollow(r.store.term) {
		response.Term = r.store.term
	}
	response.Commit, response.CommitTerm = r.store.commit, r.store.termAt(r.store.commit)
	response.IsRecipientRemoved = r.hasRemoved(probe.From)
	r.runWhenDurable(func() { r.send(response) })
}

func (r *replica) receiveProbeResponse(response *wire.RaftMessage) {
	if campaign, ok := r.getCampaign(); ok {
		r.advanceCampaign(r.recovery.HandleProbeResponse(response, campaign))
	}
	if r.leadership != nil {
		for _, p := range r.leadership.peers {
			r.recovery.ConfirmLeader(response, &p.recovery, r.describeLeader(p))
		}
	}
	if response.IsRecipientRemoved {
		r.recordRemovalApplied(keyspace.GetNodeID(response.From))
	}
}
