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

func (s *store) getCommitted() recovery.Position {
	return recovery.Position{Term: s.termAt(s.commit), Index: s.commit}
}

func (s *store) lacksEntry(position recovery.Position) bool {
	return position.Index >= s.baseIndex && s.termAt(position.Index) != position.Term
}

// startReplica adds the first replica on s of this process.
func (w *worker) startReplica(s *store) *replica {
	r := w.addReplica(s, recovery.Start(w.loop.Rand(), w.config.Marker.GetSlot(s.group), s.getDiskState()))
	if !w.topology.isReplicated {
		r.recovery.Trust() // No peer can have a later state.
	}
	return r
}

func (r *replica) attachRecovery() {
	r.recovery.Attach(recovery.Replica{
		ID: r.id, GetCommitted: r.store.getCommitted, LacksEntry: r.store.lacksEntry, ListVoterSets: r.listVoterSets, Send: r.send,
	}, r.store.getDiskState())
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

func (r *replica) receiveRejoinRequest(request *wire.RaftMessage) {
	if p := r.findPeer(request); p != nil {
		p.isTrusted = false
		r.recovery.HandleRejoinRequest(request, &p.recovery, r.getProgress(p.id).Match)
		r.worker.markDirty(r)
	}
}

// raisePendingFences continues the rejoins whose entries are committed. A damaged leader does not wait for that:
// it can send no snapshot, so it may commit nothing without the rejoining peer.
func (r *replica) raisePendingFences() {
	for _, p := range r.leadership.peers {
		if index := p.recovery.GetPendingFenceIndex(); index != 0 && (index <= r.store.commit || r.needsRepair()) {
			r.recovery.RaisePendingFence(&p.recovery)
		}
	}
}

func (r *replica) needsFenceEntry() bool {
	return slices.ContainsFunc(r.leadership.peers, func(p *peer) bool { return p.recovery.GetPendingFenceIndex() > r.store.lastIndex() })
}

func (r *replica) receiveRejoinResponse(response *wire.RaftMessage) {
	if response.Term < r.store.term {
		return
	}
	if leaderMessage := r.recovery.HandleRejoinResponse(response); leaderMessage != nil {
		r.receiveFromLeader(leaderMessage)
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
	r.describeCommit(response)
	response.IsRecipientRemoved = r.hasRemoved(probe.From)
	r.runWhenDurable(func() { r.send(response) })
}

func (r *replica) receiveProbeResponse(response *wire.RaftMessage) {
	if campaign, ok := r.getCampaign(); ok {
		r.stepVotes(r.recovery.ConfirmVotes(response, campaign))
	}
	if r.leadership != nil {
		for _, p := range r.leadership.peers {
			r.recovery.ConfirmLeader(response, &p.recovery)
		}
	}
	if response.IsRecipientRemoved {
		r.recordRemovalApplied(keyspace.GetNodeID(response.From))
	}
}
