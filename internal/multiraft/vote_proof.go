package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/primakv/primakv/api/wire"
)

// A voter can return to an old disk during an election, forget its vote, and be admitted by the
// previous leader. A candidate therefore asks its voters again once all of them have voted: a voter
// that loses its vote after its answer cannot be admitted, because the admission's quorum includes
// another of them. See journal/lost-state.md.

// minQueriedVoterCount is the smallest group in which a majority can exclude both the candidate and
// the recovering voter. So can a majority of any next configuration that lacks the candidate.
const minQueriedVoterCount = 5

// queryVotes reports whether the votes, which suffice to win, must wait for proofs.
func (r *replica) queryVotes() bool {
	nextVoters := r.listNextVoters()
	if max(len(r.applied.Voters), len(nextVoters)) < minQueriedVoterCount && slices.Contains(nextVoters, r.id) {
		return false
	}
	box := &r.ballots
	for _, vote := range box.votes {
		if !vote.Abstains && vote.From != r.id {
			box.unproven = append(box.unproven, vote.From)
			r.send(&wire.RaftMessage{Type: wire.RaftMessageType_RAFT_VOTE_QUERY, To: vote.From, Term: box.term})
		}
	}
	return len(box.unproven) > 0
}

func (r *replica) receiveVoteQuery(query *wire.RaftMessage) {
	if r.store.term == query.Term && r.store.vote == query.From {
		r.runWhenDurable(func() {
			r.send(&wire.RaftMessage{Type: wire.RaftMessageType_RAFT_VOTE_PROOF, To: query.From, Term: query.Term})
		})
	}
}

func (r *replica) receiveVoteProof(proof *wire.RaftMessage) {
	box, status := &r.ballots, r.raft.BasicStatus()
	index := slices.Index(box.unproven, proof.From)
	if index < 0 || proof.Term != box.term || status.GetTerm() != box.term || status.RaftState != raft.StateCandidate {
		return
	}
	if !containsBallot(box.votes, proof.From, proof.Nonce) {
		return // The voter has restarted, and may have run on another disk since its vote.
	}
	if box.unproven = slices.Delete(box.unproven, index, index+1); len(box.unproven) == 0 {
		r.stepBallots(box.votes)
	}
}
