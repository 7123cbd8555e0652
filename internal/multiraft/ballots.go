package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/primakv/primakv/api/wire"
)

// ballotBox withholds a candidate's grants from Raft until they form a quorum that is safe even if
// a recovering voter has lost state. See journal/lost-state.md.
type ballotBox struct {
	term     uint64 // The term that the candidate wants to lead.
	preVotes []*wire.RaftMessage
	votes    []*wire.RaftMessage
}

// tally counts the grants and abstentions of one round.
type tally struct {
	voterCount      int
	grantCount      int // From replicas with state, trusted or not.
	trustedCount    int
	abstentionCount int
}

func countBallots(ballots []*wire.RaftMessage, voterCount int) tally {
	result := tally{voterCount: voterCount}
	for _, ballot := range ballots {
		if ballot.Abstains {
			result.abstentionCount++
			continue
		}
		result.grantCount++
		if ballot.Nonce == 0 {
			result.trustedCount++
		}
	}
	return result
}

// isWon reports whether the candidate may lead. isVouched means that an operator has declared its
// log complete.
func (t tally) isWon(isVouched bool) bool {
	majority := t.voterCount/2 + 1
	if t.trustedCount >= majority || isVouched && t.trustedCount+t.abstentionCount >= majority {
		return true
	}
	// This many voters share two with every majority, so one of the two may have lost state.
	required := min(t.voterCount, t.voterCount-majority+2)
	return t.grantCount >= majority && t.grantCount+min(t.abstentionCount, 1) >= required
}

// containsBallot reports whether ballots has one from the replica id during the recovery nonce.
func containsBallot(ballots []*wire.RaftMessage, id, nonce uint64) bool {
	return slices.ContainsFunc(ballots, func(ballot *wire.RaftMessage) bool { return ballot.From == id && ballot.Nonce == nonce })
}

// receiveBallot handles a vote or pre-vote response, the replica's own included.
func (r *replica) receiveBallot(ballot *wire.RaftMessage) {
	if ballot.Reject {
		r.adoptCommit(ballot)
		r.step(decodeMessage(ballot))
		return
	}
	round := r.findRound(ballot)
	if round == nil || !r.isVoter(ballot.From) {
		return
	}
	*round = append(slices.DeleteFunc(*round, func(other *wire.RaftMessage) bool { return other.From == ballot.From }), ballot)
	// The replica's own vote proves that its term is durable.
	hasOwnVote := slices.ContainsFunc(*round, func(other *wire.RaftMessage) bool { return other.From == r.id })
	if !hasOwnVote || !countBallots(*round, len(r.applied.Voters)).isWon(r.recovery.isVouched) {
		return
	}
	r.timer.isStarting = false
	for _, counted := range *round {
		if !counted.Abstains || r.recovery.isVouched {
			r.step(decodeMessage(counted))
		}
	}
}

// findRound returns the ballots among which ballot counts, or nil.
func (r *replica) findRound(ballot *wire.RaftMessage) *[]*wire.RaftMessage {
	status := r.raft.BasicStatus()
	isPreVote := ballot.Type == wire.RaftMessageType_RAFT_PRE_VOTE_RESPONSE
	expectedRole, expectedTerm := raft.StateCandidate, status.GetTerm()
	if isPreVote {
		expectedRole, expectedTerm = raft.StatePreCandidate, expectedTerm+1
	}
	if status.RaftState != expectedRole || ballot.Term != expectedTerm {
		return nil
	}
	box := &r.ballots
	if box.term != ballot.Term {
		*box = ballotBox{term: ballot.Term}
	}
	if isPreVote {
		return &box.preVotes
	}
	// A nonce from the pre-vote proves that all votes were cast after that replica's restart.
	if ballot.Nonce != 0 && !containsBallot(box.preVotes, ballot.From, ballot.Nonce) {
		return nil
	}
	return &box.votes
}
