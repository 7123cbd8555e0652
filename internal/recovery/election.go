package recovery

import (
	"cmp"
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// minProbedVoterCount is the smallest configuration whose votes a candidate must confirm with a probe. A
// voter can lose its vote with its disk, and rejoin in an earlier term. In a smaller configuration, every
// quorum that could accept it includes the candidate, which has left that term.
const minProbedVoterCount = 4

// maxCheckedNodeCount is the number of desired nodes that must know of no committed entry beyond the log
// of a candidate that counts an empty voter. Two may not know that the voter was removed: the target of a
// move, and one on a stale disk. Fewer desired nodes include no target, because placement adds a third
// replica before it moves one.
const maxCheckedNodeCount = 3

// Campaign describes a candidate in its pre-vote or its vote.
type Campaign struct {
	Term      uint64 // The term that the candidate would lead.
	IsPreVote bool
}

// election withholds a candidate's granted votes from Raft until they form a safe quorum.
type election struct {
	term          uint64
	preVote, vote round
	electors      messageList // The votes that have won.
	// fenced holds the untrusted pre-votes for whose nodes the vote requests raise the fence to the start of term. No other
	// untrusted vote counts, since its sender would become trusted beside another process of its node.
	fenced messageList
}

type round struct {
	votes messageList
	probe probe // Invariant: zero, or sent after the last of votes arrived.
}

// BeginCampaign discards the votes of the previous campaign.
func (s *State) BeginCampaign() { s.election = election{} }

func (e *election) getRound(c Campaign) *round {
	if e.term != c.Term {
		*e = election{term: c.Term}
	}
	if c.IsPreVote {
		return &e.preVote
	}
	return &e.vote
}

// HandleVote counts a granted vote or pre-vote, the candidate's own included. If the votes suffice, it
// returns them for Raft, or first sends the probe that confirms them.
func (s *State) HandleVote(vote *wire.RaftMessage, c Campaign) (winningVotes []*wire.RaftMessage, hasEnoughVotes bool) {
	r := s.election.getRound(c)
	switch {
	case vote.Term != c.Term, c.IsPreVote != (vote.Type == wire.RaftMessageType_RAFT_PRE_VOTE_RESPONSE):
		return nil, false
	case slices.ContainsFunc(r.votes, func(other *wire.RaftMessage) bool {
		return other.RunId == vote.RunId && (!isUnsynced(other) || isUnsynced(vote))
	}):
		return nil, false // Only a durable vote replaces an unsynced one of the same run.
	case isUnsynced(vote) && !s.CountsUnsyncedVotes():
		return nil, false
	case vote.From != s.replica.ID && cmp.Or(vote.UnsyncedChallenge, vote.Challenge) != s.runID:
		return nil, false // An earlier run has campaigned in the same term, possibly with a longer log.
	case !c.IsPreVote && vote.Trust != wire.ReplicaTrust_TRUST_CONFIRMED && !s.election.preVote.votes.hasRun(vote.RunId):
		return nil, false // The other votes may precede the start of its sender.
	}
	*r = round{votes: append(slices.DeleteFunc(r.votes, func(other *wire.RaftMessage) bool { return other.From == vote.From }), vote)}
	if !s.isWon(r.votes, c) {
		return nil, false
	}
	if winningVotes = s.completeRound(r, c); winningVotes == nil {
		var nodeIDs []uint32
		for _, counted := range r.votes {
			nodeIDs = append(append(nodeIDs, keyspace.GetNodeID(counted.From)), counted.DesiredNodeIds...)
		}
		s.sendProbe(&r.probe, nodeIDs)
	}
	return winningVotes, true
}

// ConfirmVotes counts a probe response for the campaign, and returns the votes for Raft if they have won.
func (s *State) ConfirmVotes(response *wire.RaftMessage, c Campaign) (winningVotes []*wire.RaftMessage) {
	if r := s.election.getRound(c); r.probe.addResponse(response) {
		return s.completeRound(r, c)
	}
	return nil
}

// completeRound returns nil unless r is won without the votes that await a probe response.
func (s *State) completeRound(r *round, c Campaign) (winningVotes messageList) {
	votes := slices.DeleteFunc(slices.Clone(r.votes), func(vote *wire.RaftMessage) bool { return !s.isConfirmed(vote, r.probe.responses, c) })
	switch {
	case !s.isWon(votes, c):
		return nil
	case !c.IsPreVote:
		s.election.electors = votes
	case !s.hasTrustedMajority(votes):
		s.election.fenced = slices.DeleteFunc(slices.Clone(r.votes), s.isSenderTrusted)
		for _, vote := range s.election.fenced {
			s.raiseNodeFence(keyspace.GetNodeID(vote.From), Position{Term: c.Term})
		}
	}
	return votes
}

// isWon requires the candidate's own vote, since only that shows that its term is durable.
func (s *State) isWon(votes messageList, c Campaign) bool {
	if !c.IsPreVote {
		votes = slices.DeleteFunc(slices.Clone(votes), func(vote *wire.RaftMessage) bool {
			return !s.isSenderTrusted(vote) && !s.election.fenced.hasRun(vote.RunId)
		})
	}
	return votes.hasSender(s.replica.ID) && s.hasQuorum(votes, tally.isWon)
}

// CanWinWith reports whether the senders of responses and this replica would be a quorum in a new campaign.
func (s *State) CanWinWith(responses []*wire.RaftMessage) bool {
	own := &wire.RaftMessage{From: s.replica.ID}
	s.Stamp(own)
	votes := append(messageList{own}, responses...)
	return s.hasQuorum(votes, tally.isWon)
}

// hasTrustedMajority reports whether votes win without any replica that may have lost state, as voter or as candidate.
func (s *State) hasTrustedMajority(votes messageList) bool {
	return slices.ContainsFunc(votes, func(vote *wire.RaftMessage) bool { return vote.From == s.replica.ID && s.isSenderTrusted(vote) }) &&
		s.hasQuorum(votes, tally.hasTrustedMajority)
}

// isConfirmed reports whether vote has the probe responses that it needs, if any.
func (s *State) isConfirmed(vote *wire.RaftMessage, responses messageList, c Campaign) bool {
	mayBeForgotten := !c.IsPreVote && vote.From != s.replica.ID &&
		slices.ContainsFunc(s.replica.ListVoterSets(), func(voters []uint64) bool { return len(voters) >= minProbedVoterCount })
	if mayBeForgotten && !responses.hasRun(vote.RunId) {
		return false
	}
	return vote.Trust != wire.ReplicaTrust_TRUST_EMPTY || s.isInEveryQuorum() || s.passesLogCheck(vote, responses)
}

// isInEveryQuorum reports whether the replica is trusted, and one of two voters. It then knows that it lacks no committed entry: each
// one needs its acknowledgement until the next joint configuration ends, and the entry that ends it announces the commit of its start.
func (s *State) isInEveryQuorum() bool {
	sets := s.replica.ListVoterSets()
	return s.IsTrusted() && len(sets) == 1 && len(sets[0]) == 2 && slices.Contains(sets[0], s.replica.ID)
}

// passesLogCheck reports whether enough of the desired nodes in emptyVote know of no committed entry that the
// candidate lacks. The voter's node has lost its tombstones, so it cannot tell whether the replica was removed.
func (s *State) passesLogCheck(emptyVote *wire.RaftMessage, responses messageList) bool {
	agreeingNodeIDs := []uint32{keyspace.GetNodeID(s.replica.ID)}
	for _, response := range responses {
		// Under a newer cluster map, a node without data may have deleted the entries that the candidate lacks.
		mayBeAhead := s.written.IsBefore(Position{response.CommitTerm, response.Commit}) ||
			response.Commit == 0 && response.MapVersion > emptyVote.MapVersion
		// Nodes that have restarted since the pre-vote could each answer from a lost disk, one after another.
		if !mayBeAhead && s.election.preVote.probe.responses.hasRun(response.RunId) {
			agreeingNodeIDs = append(agreeingNodeIDs, keyspace.GetNodeID(response.From))
		}
	}
	desired := emptyVote.DesiredNodeIds
	agreeing := slices.DeleteFunc(slices.Clone(desired), func(nodeID uint32) bool { return !slices.Contains(agreeingNodeIDs, nodeID) })
	return len(agreeing) >= min(len(desired), maxCheckedNodeCount)
}
