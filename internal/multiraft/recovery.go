package multiraft

import (
	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/keyspace"
)

// recovery tracks a replica from its start, when its disk may be an old copy, until it is trusted.
// A recovering replica follows only a leader that has admitted it, and is trusted once it has that
// leader's log as of the admission. See journal/lost-state.md.
type recovery struct {
	nonce uint64 // Random while recovering, and 0 once trusted.

	admittedTerm uint64 // The term whose leader has admitted nonce, or 0.
	targetIndex  uint64 // That leader's last index at the admission.
	// requestedTerm limits rejoin requests to one per tick and term, apart from replies to a challenge.
	requestedTerm uint64
	// isVouched holds from Host.Vouch until the replica follows a leader, or serves as one with a
	// trusted voter. Until it serves, an inherited configuration change may remove its electors.
	isVouched bool
}

// drawNonce returns a random number other than 0.
func drawNonce(loop eventloop.Loop) uint64 { return loop.Rand().Uint64() | 1 }

func newRecovery(loop eventloop.Loop) recovery { return recovery{nonce: drawNonce(loop)} }

// decideInitialRecovery returns the state in which the replica of s starts with its process. Without
// replication, no peer can have a later state.
func (w *worker) decideInitialRecovery(s *store) recovery {
	if !w.topology.isReplicated {
		return recovery{}
	}
	if len(s.checkpoint.Voters) == 1 && s.lastChange == nil {
		w.config.Logger.Warn(singleVoterAdvice, "group", s.group)
	}
	return newRecovery(w.loop)
}

func (c *recovery) isTrusted() bool { return c.nonce == 0 }

func (c *recovery) mayFollow(term uint64) bool { return c.isTrusted() || term == c.admittedTerm }

// recordMatch reports that the log durably matches that of the leader of term through index.
func (c *recovery) recordMatch(term, index uint64) {
	if term == c.admittedTerm && index >= c.targetIndex {
		c.nonce = 0
	}
}

// vouch skips a replica that is known to be removed: its disk is current, but its log is not.
func (r *replica) vouch() {
	if r.store.isEmpty() || len(r.removalWitnesses) > 0 {
		return
	}
	r.recovery = recovery{isVouched: true}
	if r.leaderID == 0 {
		r.campaignSoon()
	}
}

// checkLog starts a new recovery if leaderMessage proves that Raft cannot repair the log.
func (r *replica) checkLog(leaderMessage *wire.RaftMessage) {
	switch {
	case !r.recovery.mayFollow(leaderMessage.Term):
		return
	case leaderMessage.Type == wire.RaftMessageType_RAFT_HEARTBEAT && leaderMessage.Commit > r.store.lastIndex():
		r.logger.Warn("log lacks acknowledged entries", "last_index", r.store.lastIndex(), "acknowledged_index", leaderMessage.Commit)
	case leaderMessage.Type == wire.RaftMessageType_RAFT_APPEND && r.conflictsWithCommitted(leaderMessage):
		r.logger.Warn("the leader has replaced a committed entry", "commit_index", r.store.commit)
	default:
		return
	}
	r.recovery = newRecovery(r.worker.loop)
}

// conflictsWithCommitted reports whether an append names another entry at a committed index. A leader
// that inherits a change commits its first entry, which is empty, with a majority of the old voters.
// One lost disk can then let the new voters replace that entry.
func (r *replica) conflictsWithCommitted(message *wire.RaftMessage) bool {
	if message.Index > r.store.commit {
		return false
	}
	index, term := min(r.store.commit, message.Index+uint64(len(message.Entries))), message.LogTerm
	if index > message.Index {
		term = message.Entries[index-message.Index-1].Term
	}
	return r.store.contradicts(index, term)
}

// requestRejoin asks the sender of leaderMessage for admission.
func (r *replica) requestRejoin(leaderMessage *wire.RaftMessage) {
	if r.recovery.requestedTerm == leaderMessage.Term && leaderMessage.Challenge == 0 {
		return
	}
	r.recovery.requestedTerm = leaderMessage.Term
	s := r.store
	r.send(&wire.RaftMessage{
		Type: wire.RaftMessageType_RAFT_REJOIN, To: leaderMessage.From, Term: leaderMessage.Term, Challenge: leaderMessage.Challenge,
		Rejoin: &wire.Rejoin{
			Nonce: r.recovery.nonce, LastIndex: s.lastIndex(), LastTerm: s.lastTerm(),
			CommitIndex: s.commit, CommitTerm: s.termAt(s.commit),
		},
	})
}

func (r *replica) receiveRejoinResponse(response *wire.RaftMessage) {
	if response.Rejoin.Nonce != r.recovery.nonce || response.Term < r.store.term || response.Term <= r.recovery.admittedTerm {
		return
	}
	r.recovery.admittedTerm, r.recovery.targetIndex = response.Term, response.Rejoin.LastIndex
	// The response to this heartbeat makes the leader resume replication at once.
	r.receiveFromLeader(&wire.RaftMessage{Type: wire.RaftMessageType_RAFT_HEARTBEAT, From: response.From, To: r.id, Term: response.Term})
}

// receiveRejoinRequest admits a recovering peer once a quorum has confirmed this leader after the
// peer's restart, or marks it for replacement.
func (r *replica) receiveRejoinRequest(request *wire.RaftMessage) {
	p := r.findPeer(request)
	if p == nil || p.hasLostState {
		return
	}
	p.isTrusted = false
	nonce := request.Rejoin.Nonce
	isElector := containsBallot(r.ballots.votes, p.id, nonce)
	switch {
	case nonce == p.admittedNonce:
		r.admitPeer(p, nonce)
	case nonce == p.pendingNonce:
	case r.hasLostState(p.id, request.Rejoin, isElector):
		r.confirmLostState(p, request)
	case isElector:
		r.admitPeer(p, nonce)
	default:
		p.pendingNonce = nonce
		r.ConfirmLeadership(func() { r.admitPeer(p, nonce) })
	}
}

// hasLostState reports whether the peer id, with the described log, needs a new replica ID.
func (r *replica) hasLostState(id uint64, log *wire.Rejoin, isElector bool) bool {
	match := r.getProgress(id).Match
	switch {
	case match > log.LastIndex, match > 0 && r.store.contradicts(log.LastIndex, log.LastTerm):
		return true
	case log.LastIndex == 0:
		// An elector keeps its ID, since the leader may have no quorum to remove it.
		return r.isVoter(id) && !isElector
	}
	// Committed entries differ after a vouch for an old copy, or as conflictsWithCommitted describes.
	return r.store.contradicts(log.CommitIndex, log.CommitTerm)
}

// confirmLostState marks p for replacement if request repeats its challenge, and otherwise sends
// that challenge. Any other request may be a delayed one from before p acknowledged more entries.
func (r *replica) confirmLostState(p *peer, request *wire.RaftMessage) {
	if p.challenge == 0 {
		p.challenge = drawNonce(r.worker.loop)
	}
	if request.Challenge != p.challenge {
		r.send(&wire.RaftMessage{Type: wire.RaftMessageType_RAFT_HEARTBEAT, To: p.id, Term: r.store.term, Challenge: p.challenge})
		return
	}
	r.logger.Warn("replacing a replica that lost state", "node", keyspace.GetNodeID(p.id), "last_index", request.Rejoin.LastIndex)
	p.hasLostState = true
}

func (r *replica) admitPeer(p *peer, nonce uint64) {
	p.admittedNonce = nonce
	r.send(&wire.RaftMessage{
		Type: wire.RaftMessageType_RAFT_REJOIN_RESPONSE, To: p.id, Term: r.store.term,
		Rejoin: &wire.Rejoin{Nonce: nonce, LastIndex: r.store.lastIndex()},
	})
}
