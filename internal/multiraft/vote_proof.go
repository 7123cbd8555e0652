package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/primakv/primakv/api/wire"
)

// A voter can lose its disk during an election, or restart after an abstention, and so forget the term.
// It is trusted again once the leader of an earlier term admits it, or once it wins such a term. A candidate
// therefore requires that no voter has restarted by the time all of them have voted: a voter that forgets
// the term after that finds no such quorum, because each includes another of them. See journal/election-model.md.

// minQueriedVoterCount is the smallest group that needs proofs. In a smaller one, each such quorum includes
// the candidate.
const minQueriedVoterCount = 4

// queryVotes reports whether the votes, which suffice to win, must wait for proofs.
func (r *replica) queryVotes() bool {
	if max(len(r.applied.Voters), len(r.listNextVoters())) < minQueriedVoterCount {
		return false
	}
	box := &r.ballots
	for _, vote := range box.votes {
		if vote.From != r.id {
			box.unproven = append(box.unproven, vote.From)
			r.send(&wire.RaftMessage{Type: wire.RaftMessageType_RAFT_VOTE_QUERY, To: vote.From, Term: box.term, Challenge: r.runID})
		}
	}
	return len(box.unproven) > 0
}

func (r *replica) receiveVoteQuery(query *wire.RaftMessage) {
	r.send(&wire.RaftMessage{Type: wire.RaftMessageType_RAFT_VOTE_PROOF, To: query.From, Term: query.Term, Challenge: query.Challenge, RunId: r.runID})
}

func (r *replica) receiveVoteProof(proof *wire.RaftMessage) {
	box, status := &r.ballots, r.raft.BasicStatus()
	index := slices.Index(box.unproven, proof.From)
	if index < 0 || proof.Challenge != r.runID || proof.Term != box.term || status.GetTerm() != box.term || status.RaftState != raft.StateCandidate {
		return
	}
	if !slices.ContainsFunc(box.votes, func(vote *wire.RaftMessage) bool { return vote.From == proof.From && vote.RunId == proof.RunId }) {
		return // The voter has restarted, and may have run on another disk since its vote.
	}
	if box.unproven = slices.Delete(box.unproven, index, index+1); len(box.unproven) == 0 {
		r.stepBallots(box.votes)
	}
}
