package recovery

import (
	"cmp"
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// Peer is what a leader knows of the rejoin of another member during one term.
type Peer struct {
	// HasLostState means that the leader must remove the member, and add it again under a new replica ID.
	HasLostState bool
	// challenge is 0 or was drawn after the peer's last response, and so after its match index last changed.
	challenge      uint64
	isChallengeDue bool

	// request waits first for the commit of fenceIndex, unless that is 0, and then for probe.
	request    *wire.RaftMessage
	fenceIndex uint64
	probe      probe
	isAccepted bool
	// replicaFence is the fence of the peer's node that request has seen or raised. A later one is for another process.
	replicaFence Position
}

// GetPendingFenceIndex returns the index of the entry that the peer's rejoin waits for, or 0. The leader must append
// one, which may be empty.
func (p *Peer) GetPendingFenceIndex() uint64 { return p.fenceIndex }

// IsRejoinPending reports whether the peer's rejoin waits for a quorum of the other voters, to commit its fence or to confirm the leader.
func (p *Peer) IsRejoinPending() bool { return p.request != nil && !p.isAccepted }

// PrepareMessage adds a due challenge to an append or heartbeat for the peer, and reports whether it may be sent.
// An append that precedes the pending fence would let an earlier process of the node reach it.
func (p *Peer) PrepareMessage(message *wire.RaftMessage) bool {
	if p.isChallengeDue {
		message.Challenge, p.isChallengeDue = p.challenge, false
	}
	return p.fenceIndex == 0 || message.Type != wire.RaftMessageType_RAFT_APPEND
}

// RecordResponse reports an append or heartbeat response, which a recovering replica sends only after its rejoin.
func (p *Peer) RecordResponse() {
	p.challenge, p.HasLostState = 0, false
	if p.fenceIndex != 0 {
		*p = Peer{}
	}
}

// HandleRejoinRequest accepts the sender of request once a quorum has confirmed the leader after the sender's start,
// or else sets peer.HasLostState. The peer has acknowledged matchIndex.
func (s *State) HandleRejoinRequest(request *wire.RaftMessage, peer *Peer, matchIndex uint64) {
	// The election has confirmed the leader and raised the fence, and there may be no quorum without its voters.
	fence := s.getReplicaFence(request.From)
	isElector := s.election.fenced.hasRun(request.RunId) && s.election.electors.hasRun(request.RunId) && !(Position{Term: s.election.term}).IsBefore(fence)
	switch {
	case peer.HasLostState:
	case request.RunId == peer.request.GetRunId() && fence == peer.replicaFence:
		s.continueRejoin(peer)
	case s.hasLostState(request, matchIndex, isElector):
		// A request without the challenge may be a delayed one from before the peer acknowledged more entries.
		peer.challenge, peer.isChallengeDue = cmp.Or(peer.challenge, s.drawID()), true
		peer.HasLostState = request.Challenge == peer.challenge
	case isElector:
		*peer = Peer{request: request, isAccepted: true, replicaFence: fence}
		s.continueRejoin(peer)
	default:
		*peer = Peer{request: request, fenceIndex: s.written.Index + 1, replicaFence: fence}
	}
}

// hasLostState reports whether the log that request describes needs a new replica ID.
func (s *State) hasLostState(request *wire.RaftMessage, matchIndex uint64, isElector bool) bool {
	switch {
	case matchIndex > request.Index, matchIndex > 0 && s.replica.LacksEntry(Position{request.LogTerm, request.Index}):
		return true
	case request.Checksums != nil && s.replica.Contradicts(request.Checksums):
		return true
	case request.Index == 0:
		return slices.Contains(s.listVoters(), request.From) && !isElector
	}
	return s.replica.LacksEntry(Position{request.CommitTerm, request.Commit})
}

// RaisePendingFence continues the rejoin of peer, which has waited for GetPendingFenceIndex. It does nothing if a fence of
// a later term could hide the new one. A candidate has entered that term, and the leader must step down.
func (s *State) RaisePendingFence(peer *Peer) {
	if s.fence.Term > peer.request.Term {
		return
	}
	s.raiseNodeFence(keyspace.GetNodeID(peer.request.From), Position{peer.request.Term, peer.fenceIndex})
	peer.fenceIndex, peer.replicaFence = 0, s.getReplicaFence(peer.request.From)
	s.continueRejoin(peer)
}

// continueRejoin sends or repeats the messages of the current step. Unlike Raft's ReadIndex, a probe needs no commit.
func (s *State) continueRejoin(peer *Peer) {
	if request := peer.request; peer.isAccepted {
		s.replica.Send(&wire.RaftMessage{
			Type: wire.RaftMessageType_RAFT_REJOIN_RESPONSE, To: request.From, Term: request.Term, Challenge: request.RunId, Index: s.written.Index,
		})
	} else if peer.fenceIndex == 0 {
		s.sendProbe(&peer.probe, keyspace.ListNodeIDs(s.listVoters()))
		s.ConfirmLeader(&wire.RaftMessage{From: s.replica.ID, Term: request.Term, Challenge: peer.probe.challenge}, peer)
	}
}

// ConfirmLeader counts a probe response for the rejoin of peer, and accepts peer once a quorum follows the leader.
func (s *State) ConfirmLeader(response *wire.RaftMessage, peer *Peer) {
	if response.Term == peer.request.GetTerm() && peer.probe.addResponse(response) && s.hasQuorum(peer.probe.responses, tally.hasMajority) {
		peer.probe, peer.isAccepted = probe{}, true
		s.continueRejoin(peer)
	}
}
