package recovery

import (
	"slices"

	"github.com/primakv/primakv/api/wire"
)

// Campaign describes a candidate in its pre-vote or its vote.
type Campaign struct {
	CandidateID uint64
	Term        uint64 // The term that the candidate would lead.
	IsPreVote   bool
	VoterSets   [][]uint64 // Two in a joint configuration, and otherwise one.
}

// Progress is the next step of a campaign. At most one field is set.
type Progress struct {
	Probes       []*wire.RaftMessage // To be sent.
	WinningVotes []*wire.RaftMessage // To be passed to Raft.
}

// election withholds a candidate's granted votes from Raft until they form a safe quorum.
type election struct {
	term            uint64
	preVotes, votes []*wire.RaftMessage
	electors        []*wire.RaftMessage // The votes that have won.
	// isFenced means that the vote requests raise the fence to the start of term, so that a recovery quorum counts.
	isFenced bool

	probe probe // Invariant: zero, or sent after the last vote arrived.
	// preVoteProbeResponses completed the pre-vote. They show which runs preceded every vote.
	preVoteProbeResponses []*wire.RaftMessage
}

// BeginCampaign discards the votes of the previous campaign.
func (s *State) BeginCampaign() { s.election = election{} }

func (e *election) getVotes(c Campaign) *[]*wire.RaftMessage {
	if e.term != c.Term {
		*e = election{term: c.Term}
	}
	if c.IsPreVote {
		return &e.preVotes
	}
	return &e.votes
}

// HandleVote counts a granted vote or pre-vote, the candidate's own included.
func (s *State) HandleVote(vote *wire.RaftMessage, c Campaign) Progress {
	e := &s.election
	votes := e.getVotes(c)
	switch {
	case vote.Term != c.Term, c.IsPreVote != (vote.Type == wire.RaftMessageType_RAFT_PRE_VOTE_RESPONSE), containsRun(*votes, vote.RunId):
		return Progress{}
	case vote.From != c.CandidateID && vote.Challenge != s.runID:
		return Progress{} // An earlier run has campaigned in the same term, possibly with a longer log.
	case !c.IsPreVote && vote.Trust != wire.ReplicaTrust_TRUST_CONFIRMED && !containsRun(e.preVotes, vote.RunId):
		return Progress{} // The other votes may precede the start of its sender.
	}
	*votes = append(slices.DeleteFunc(*votes, func(other *wire.RaftMessage) bool { return other.From == vote.From }), vote)
	e.probe = probe{}
	if !s.isWon(*votes, c) {
		return Progress{}
	}
	if progress := s.countConfirmedVotes(c); progress.WinningVotes != nil {
		return progress
	}
	return Progress{Probes: s.beginProbe(*votes, c)}
}

// countConfirmedVotes ends the pre-vote or the vote if it is won without the votes that await a probe response.
func (s *State) countConfirmedVotes(c Campaign) Progress {
	e := &s.election
	votes := slices.DeleteFunc(slices.Clone(*e.getVotes(c)), func(vote *wire.RaftMessage) bool { return !s.isConfirmed(vote, c) })
	if !s.isWon(votes, c) {
		return Progress{}
	}
	if !c.IsPreVote {
		e.electors = votes
	} else if !s.hasIntactMajority(votes, c) {
		e.isFenced, e.preVoteProbeResponses = true, e.probe.responses
		s.raiseFence(Position{Term: c.Term})
	}
	e.probe = probe{}
	return Progress{WinningVotes: votes}
}

func (s *State) isWon(votes []*wire.RaftMessage, c Campaign) bool {
	if findSender(votes, c.CandidateID) == nil {
		return false // Only its own vote shows that the candidate's term is durable.
	}
	return s.hasIntactMajority(votes, c) || (c.IsPreVote || s.election.isFenced) && s.hasQuorum(votes, c.VoterSets, func(t tally) bool {
		return t.isWon() || s.isForced && t.trustedCount+t.emptyCount >= t.getMajority()
	})
}

// hasIntactMajority reports whether votes, which include the candidate's, win without any replica that may have lost state.
func (s *State) hasIntactMajority(votes []*wire.RaftMessage, c Campaign) bool {
	return s.isSenderIntact(findSender(votes, c.CandidateID)) && s.hasQuorum(votes, c.VoterSets, tally.hasTrustedMajority)
}

func (s *State) hasQuorum(votes []*wire.RaftMessage, voterSets [][]uint64, isQuorum func(tally) bool) bool {
	return !slices.ContainsFunc(voterSets, func(voters []uint64) bool { return !isQuorum(s.countVotes(votes, voters)) })
}

func (s *State) countVotes(votes []*wire.RaftMessage, voters []uint64) tally {
	t := tally{voterCount: len(voters)}
	for _, vote := range votes {
		switch {
		case !slices.Contains(voters, vote.From):
		case s.isSenderIntact(vote):
			t.trustedCount++
		case vote.Trust == wire.ReplicaTrust_TRUST_EMPTY:
			t.emptyCount++
		default:
			t.recoveringCount++
		}
	}
	return t
}

// findSender returns the message from the replica id, or nil.
func findSender(messages []*wire.RaftMessage, id uint64) *wire.RaftMessage {
	if index := slices.IndexFunc(messages, func(message *wire.RaftMessage) bool { return message.From == id }); index >= 0 {
		return messages[index]
	}
	return nil
}

func containsRun(messages []*wire.RaftMessage, runID uint64) bool {
	return slices.ContainsFunc(messages, func(message *wire.RaftMessage) bool { return message.RunId == runID })
}
