package multiraft

import (
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/recovery"
	"github.com/primakv/primakv/internal/wire"
)

// This file connects a replica to package recovery, which has the rules for restarts and lost disks.

// inquiryElectionTimeouts is how long a forced election waits for a node that does not answer.
const inquiryElectionTimeouts = 4

func (s *store) getLast() recovery.Position {
	return recovery.Position{Term: s.lastTerm(), Index: s.lastIndex()}
}

func (s *store) getCommitted() recovery.Position {
	return recovery.Position{Term: s.termAt(s.commit), Index: s.commit}
}

func (s *store) lacksEntry(position recovery.Position) bool {
	return position.Index >= s.baseIndex && s.termAt(position.Index) != position.Term
}

// startReplica adds the first replica on s of this process.
func (w *worker) startReplica(s *store) *replica {
	r := w.addReplica(s, recovery.Start(w.loop.Rand()))
	if !w.topology.isReplicated {
		r.recovery.Trust() // No peer can have a later state.
	}
	return r
}

func (r *replica) attachRecovery() {
	r.recovery.Attach(recovery.Replica{
		ID: r.id, GetCommitted: r.store.getCommitted, LacksEntry: r.store.lacksEntry, ListVoterSets: r.listVoterSets, Send: r.send,
		GetPlacement: func() ([]uint32, uint64) { return r.getDesiredNodes(), r.worker.topology.version },
	}, r.store.getLast())
	r.recovery.RaiseFence(r.store.fence)
}

// mergeFence must precede the handling of each incoming message. It may end the trust in the replica.
func (r *replica) mergeFence(message *wire.RaftMessage) {
	r.recovery.MergeFence(message)
	r.saveFence()
}

// saveFence writes a fence that has risen to the log. It skips one that
// RecordReplication has only extended to all nodes, on which no quorum relies.
func (r *replica) saveFence() {
	fence, stored := r.recovery.GetFence(), r.store.fence
	if fence.NodeFences == nil {
		stored.NodeFences = nil
	}
	if !fence.IsEqual(stored) && !r.store.isEmpty() && !r.isInstallingSnapshot() {
		r.store.fence = fence
		r.writeRecord(nil)
	}
}

// forceTrust skips a replica that is known to be removed: its disk is current, but its log is not.
func (r *replica) forceTrust(minEpoch uint64) {
	if r.store.isEmpty() || len(r.removalAppliedNodeIDs) > 0 {
		return
	}
	r.recovery.Force(minEpoch)
	if r.leaderID == 0 {
		r.campaignSoon()
	}
}

// tryForcedElection handles a pre-vote or a probe response that Raft has not needed.
func (r *replica) tryForcedElection(message *wire.RaftMessage) {
	campaign, isCandidate := r.getCampaign()
	if !isCandidate {
		return
	}
	if term := r.recovery.TryForcedElection(message, campaign); term != 0 {
		r.logger.Warn("starting a forced election", "term", term, "last_index", r.store.lastIndex())
		r.timer.isStarting = false // The next campaign would abandon this one before distant votes return.
		r.resetElectionTimer()
		// Raft adopts the term of this message, and requests the votes for the next without a pre-vote.
		r.step(decodeMessage(&wire.RaftMessage{Type: wire.RaftMessageType_RAFT_TIMEOUT_NOW, From: r.id, To: r.id, Term: term - 1}))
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
	if r.mergeFence(probe); r.recovery.MayFollow(r.store.term) {
		response.Term = r.store.term
	}
	r.describeCommit(response)
	if r.isVoter(r.id) {
		response.Index, response.LogTerm = r.store.lastIndex(), r.store.lastTerm()
	}
	response.IsRecipientRemoved = r.hasRemoved(probe.From) || r.hasSuperseded(probe)
	r.runWhenDurable(func() { r.send(response) })
}

func (r *replica) receiveProbeResponse(response *wire.RaftMessage) {
	if campaign, ok := r.getCampaign(); ok {
		r.stepVotes(r.recovery.ConfirmVotes(response, campaign))
		r.tryForcedElection(response)
		r.startCatchUpIfBehind(response)
		r.campaignIfAnswered(response)
	}
	if r.leadership != nil {
		for _, p := range r.leadership.peers {
			r.recovery.ConfirmLeader(response, &p.recovery)
		}
	}
	r.recordPeerDamage(response)
	// A forced election may have discarded a removal in an earlier epoch.
	if response.IsRecipientRemoved && recovery.GetEpoch(response.CommitTerm) >= r.getIncarnation().epoch {
		r.recordRemovalApplied(keyspace.GetNodeID(response.From))
	}
}
