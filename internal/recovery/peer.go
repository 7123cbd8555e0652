package recovery

import (
	"slices"

	"github.com/primakv/primakv/api/wire"
)

// Peer is what a leader knows of the rejoin of another member during one term.
type Peer struct {
	// HasLostState means that the leader must remove the member, and add it again under a new replica ID.
	HasLostState bool
	// challenge is 0 or was drawn after the peer's last response, and so after its match index last changed.
	challenge uint64

	pendingRunID, acceptedRunID uint64
	// The pending run waits first for the commit of fenceIndex, unless it is resumed, and then for probe. Raising the
	// fence earlier would void the marker of a voter that has just stopped, even if the group needs that voter.
	fenceIndex uint64
	probe      probe
}

// GetPendingFenceIndex returns the index of the entry that the peer's rejoin waits for, or 0. The leader must append
// one, which may be empty. Meanwhile it must send the peer no entries, with which a stale marker could reach the fence.
func (p *Peer) GetPendingFenceIndex() uint64 { return p.fenceIndex }

// RecordResponse reports an append or heartbeat response, which a recovering replica sends only after its rejoin.
func (p *Peer) RecordResponse() {
	p.challenge, p.HasLostState = 0, false
	if p.fenceIndex != 0 {
		p.fenceIndex, p.pendingRunID = 0, 0
	}
}

// Leader describes the replica that handles a rejoin, and its view of the peer.
type Leader struct {
	ID, Term  uint64
	VoterSets [][]uint64
	Log       Log
	Send      func(*wire.RaftMessage)

	PeerID, PeerMatchIndex uint64
}

// HandleRejoinRequest accepts the sender of request once a quorum has confirmed leader after the sender's start,
// or else sets peer.HasLostState.
func (s *State) HandleRejoinRequest(request *wire.RaftMessage, peer *Peer, leader Leader) {
	// The election has confirmed the leader and raised the fence, and there may be no quorum without its voters.
	isElector := s.election.isFenced && containsRun(s.election.electors, request.RunId)
	switch {
	case peer.HasLostState:
	case request.RunId == peer.acceptedRunID:
		s.acceptRun(request.RunId, peer, leader)
	case request.RunId == peer.pendingRunID:
		if peer.fenceIndex == 0 {
			s.probeVoters(peer, leader)
		}
	case hasLostState(request, leader, isElector):
		s.confirmLostState(request, peer, leader)
	case isElector:
		s.acceptRun(request.RunId, peer, leader)
	case s.isSenderIntact(request):
		peer.pendingRunID, peer.fenceIndex, peer.probe = request.RunId, 0, probe{}
		s.probeVoters(peer, leader)
	default:
		peer.pendingRunID, peer.fenceIndex, peer.probe = request.RunId, s.record.written.Index+1, probe{}
	}
}

// RaisePendingFence continues the rejoin of peer, which has waited for GetPendingFenceIndex.
func (s *State) RaisePendingFence(peer *Peer, leader Leader) {
	s.raiseFence(Position{leader.Term, peer.fenceIndex})
	peer.fenceIndex = 0
	s.probeVoters(peer, leader)
}

// probeVoters asks the voters whether they still follow leader. Unlike Raft's ReadIndex, that needs no commit.
func (s *State) probeVoters(peer *Peer, leader Leader) {
	if peer.probe.challenge == 0 {
		peer.probe.challenge = s.drawID()
	}
	for _, id := range slices.Concat(leader.VoterSets...) {
		if id != leader.ID {
			leader.Send(&wire.RaftMessage{Type: wire.RaftMessageType_RAFT_PROBE, To: id, Challenge: peer.probe.challenge})
		}
	}
	s.ConfirmLeader(&wire.RaftMessage{From: leader.ID, Term: leader.Term, Challenge: peer.probe.challenge}, peer, leader)
}

// ConfirmLeader counts a probe response for the rejoin of peer, and accepts peer once a quorum follows leader.
func (s *State) ConfirmLeader(response *wire.RaftMessage, peer *Peer, leader Leader) {
	p := &peer.probe
	if p.challenge == 0 || response.Challenge != p.challenge || response.Term != leader.Term {
		return
	}
	if findSender(p.responses, response.From) == nil {
		p.responses = append(p.responses, response)
	}
	if s.hasQuorum(p.responses, leader.VoterSets, tally.hasMajority) {
		peer.probe = probe{}
		s.acceptRun(peer.pendingRunID, peer, leader)
	}
}

func (s *State) acceptRun(runID uint64, peer *Peer, leader Leader) {
	peer.acceptedRunID = runID
	leader.Send(&wire.RaftMessage{
		Type: wire.RaftMessageType_RAFT_REJOIN_RESPONSE, To: leader.PeerID, Term: leader.Term, Challenge: runID, Index: s.record.written.Index,
	})
}

// hasLostState reports whether the log that request describes needs a new replica ID.
func hasLostState(request *wire.RaftMessage, leader Leader, isElector bool) bool {
	switch match := leader.PeerMatchIndex; {
	case match > request.Index, match > 0 && leader.Log.Contradicts(Position{request.LogTerm, request.Index}):
		return true
	case request.Index == 0:
		return slices.Contains(slices.Concat(leader.VoterSets...), leader.PeerID) && !isElector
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
