package recovery

import (
	"fmt"

	"github.com/primakv/primakv/api/wire"
)

// rejoin is the progress of a follower that is not trusted.
type rejoin struct {
	acceptedTerm uint64 // The term whose leader has accepted this run, or 0.
	targetIndex  uint64 // That leader's last index at the time.
	// requestedTerm limits requests to one per tick and term, apart from replies to a challenge.
	requestedTerm uint64
}

// Tick allows another rejoin request.
func (s *State) Tick() { s.rejoin.requestedTerm = 0 }

// MayFollow reports whether Raft may receive the messages of the leader of term.
func (s *State) MayFollow(term uint64) bool {
	return s.trust != wire.ReplicaTrust_TRUST_RECOVERING || term == s.rejoin.acceptedTerm
}

// RecordMatch reports that the log durably matches that of the leader of term through index.
func (s *State) RecordMatch(term, index uint64) {
	if !s.IsTrusted() && term == s.rejoin.acceptedTerm && index >= s.rejoin.targetIndex {
		s.Trust()
	}
}

// CheckLog starts a new recovery, and returns the reason, if leaderMessage shows that Raft cannot repair log.
func (s *State) CheckLog(leaderMessage *wire.RaftMessage, log Log) (err error) {
	switch lastIndex := s.record.written.Index; {
	case !s.MayFollow(leaderMessage.Term):
	case leaderMessage.Type == wire.RaftMessageType_RAFT_HEARTBEAT && leaderMessage.Commit > lastIndex:
		err = fmt.Errorf("the log ends at index %d, but index %d was acknowledged", lastIndex, leaderMessage.Commit)
	case leaderMessage.Type == wire.RaftMessageType_RAFT_APPEND && conflictsWithCommitted(leaderMessage, log):
		err = fmt.Errorf("the leader has another entry at or below commit index %d", log.GetCommitted().Index)
	}
	if err != nil {
		s.runID, s.rejoin, s.isForced = s.drawID(), rejoin{}, false
		s.setTrust(wire.ReplicaTrust_TRUST_RECOVERING)
	}
	return err
}

// conflictsWithCommitted reports whether an append names another entry at a committed index, as it can after
// Force on a stale copy.
func conflictsWithCommitted(message *wire.RaftMessage, log Log) bool {
	commit := log.GetCommitted().Index
	if message.Index > commit {
		return false
	}
	position := Position{message.LogTerm, min(commit, message.Index+uint64(len(message.Entries)))}
	if position.Index > message.Index {
		position.Term = message.Entries[position.Index-message.Index-1].Term
	}
	return log.Contradicts(position)
}

// MakeRejoinRequest returns the request to the sender of leaderMessage, or nil if none is due.
func (s *State) MakeRejoinRequest(leaderMessage *wire.RaftMessage, log Log) *wire.RaftMessage {
	term := leaderMessage.Term
	if s.IsTrusted() || term == s.rejoin.acceptedTerm || term == s.rejoin.requestedTerm && leaderMessage.Challenge == 0 {
		return nil
	}
	s.rejoin.requestedTerm = term
	last, committed := s.record.written, log.GetCommitted()
	return &wire.RaftMessage{
		Type: wire.RaftMessageType_RAFT_REJOIN, To: leaderMessage.From, Term: term, Challenge: leaderMessage.Challenge,
		Index: last.Index, LogTerm: last.Term, Commit: committed.Index, CommitTerm: committed.Term,
	}
}

// HandleRejoinResponse reports whether response accepts this run in a later term than before.
func (s *State) HandleRejoinResponse(response *wire.RaftMessage) bool {
	if s.IsTrusted() || response.Challenge != s.runID || response.Term <= s.rejoin.acceptedTerm {
		return false
	}
	s.rejoin.acceptedTerm, s.rejoin.targetIndex = response.Term, response.Index
	return true
}

// Peer is what a leader knows of the recovery of another member during one term.
type Peer struct {
	// HasLostState means that the leader must remove the member, and add it again under a new replica ID.
	HasLostState bool

	pendingRunID, acceptedRunID uint64
	pendingFence                *pendingFence // May be nil.
	// challenge is 0 or was drawn after the peer's last response, and so after its match index last changed.
	challenge uint64
}

// pendingFence is raised once the entry at position is committed. Raising it earlier would void the marker of
// a voter that has just stopped, even if the group cannot continue without that voter.
type pendingFence struct {
	position Position
	onRaised func()
}

// GetPendingFenceIndex returns the index of the entry that the peer's rejoin waits for, or 0. The leader must append
// one, which may be empty. Meanwhile it must send the peer no entries, with which a stale marker could reach the fence.
func (p *Peer) GetPendingFenceIndex() uint64 {
	if p.pendingFence == nil {
		return 0
	}
	return p.pendingFence.position.Index
}

// RecordResponse reports an append or heartbeat response, which a replica that waits for its rejoin does not send.
func (p *Peer) RecordResponse() {
	p.challenge, p.HasLostState = 0, false
	if p.pendingFence != nil {
		p.pendingFence, p.pendingRunID = nil, 0
	}
}

// Leader is the replica that receives a rejoin request, and its view of the requester.
type Leader struct {
	Log  Log
	Send func(*wire.RaftMessage)
	// ConfirmLeadership calls done once a quorum has answered a heartbeat that was sent after the call.
	ConfirmLeadership func(done func())

	PeerMatchIndex uint64
	IsPeerVoter    bool
}

// HandleRejoinRequest accepts the sender of request once a quorum has confirmed leader after the sender's start,
// or else sets peer.HasLostState.
func (s *State) HandleRejoinRequest(request *wire.RaftMessage, peer *Peer, leader Leader) {
	accept := func() {
		peer.acceptedRunID = request.RunId
		leader.Send(&wire.RaftMessage{
			Type: wire.RaftMessageType_RAFT_REJOIN_RESPONSE, To: request.From, Term: request.Term, Challenge: request.RunId, Index: s.record.written.Index,
		})
	}
	// The election has confirmed the leader and raised the fence, and there may be no quorum without its voters.
	isElector := s.election.isFenced && containsRun(s.election.electors, request.RunId)
	switch {
	case peer.HasLostState:
	case request.RunId == peer.acceptedRunID:
		accept()
	case request.RunId == peer.pendingRunID:
	case hasLostState(request, leader, isElector):
		s.confirmLostState(request, peer, leader)
	case isElector:
		accept()
	case s.isSenderIntact(request):
		peer.pendingRunID = request.RunId
		leader.ConfirmLeadership(accept)
	default:
		peer.pendingRunID = request.RunId
		peer.pendingFence = &pendingFence{Position{request.Term, s.record.written.Index + 1}, func() { leader.ConfirmLeadership(accept) }}
	}
}

// AdvanceRejoin continues the rejoin of peer once the leader's commitIndex has reached its pending fence.
func (s *State) AdvanceRejoin(peer *Peer, commitIndex uint64) {
	if pending := peer.pendingFence; pending != nil && pending.position.Index <= commitIndex {
		peer.pendingFence = nil
		s.raiseFence(pending.position)
		pending.onRaised()
	}
}

// hasLostState reports whether the log that request describes needs a new replica ID.
func hasLostState(request *wire.RaftMessage, leader Leader, isElector bool) bool {
	switch match := leader.PeerMatchIndex; {
	case match > request.Index, match > 0 && leader.Log.Contradicts(Position{request.LogTerm, request.Index}):
		return true
	case request.Index == 0:
		return leader.IsPeerVoter && !isElector
	}
	return leader.Log.Contradicts(Position{request.CommitTerm, request.Commit})
}

// confirmLostState sets peer.HasLostState if request repeats the peer's challenge, and otherwise sends that
// challenge. Any other request may be a delayed one from before the peer acknowledged more entries.
func (s *State) confirmLostState(request *wire.RaftMessage, peer *Peer, leader Leader) {
	if peer.challenge == 0 {
		peer.challenge = s.drawID()
	}
	if peer.HasLostState = request.Challenge == peer.challenge; !peer.HasLostState {
		leader.Send(&wire.RaftMessage{Type: wire.RaftMessageType_RAFT_HEARTBEAT, To: request.From, Term: request.Term, Challenge: peer.challenge})
	}
}
