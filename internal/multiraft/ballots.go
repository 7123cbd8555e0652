package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/primakv/primakv/api/wire"
)

// ballotBox withholds a candidate's grants from Raft until they form a quorum that is safe even if
// a recovering voter has lost state. See journal/lost-state.md.
type ballotBox struct {
	term     uint64 // The term for which the candidate campaigns.
	preVotes []*wire.RaftMessage
	votes    []*wire.RaftMessage
	// unproven holds the voters that have not answered their RAFT_VOTE_QUERY. While it is not empty,
	// votes does not change.
	unproven []uint64
}

// tally counts the grants and abstentions of one round.
type tally struct {
	voterCount      int
	grantCount      int // From replicas with state, trusted or not.
	trustedCount    int
	abstentionCount int
	// provisionalCount is the part of abstentionCount that may come from removed replicas.
	provisionalCount int
}

func countBallots(ballots []*wire.RaftMessage, voters []uint64) tally {
	result := tally{voterCount: len(voters)}
	for _, ballot := range ballots {
		if !slices.Contains(voters, ballot.From) {
			continue
		}
		if ballot.Abstains {
			result.abstentionCount++
			if ballot.IsProvisional {
				result.provisionalCount++
			}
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
	required := t.voterCount - majority + 2
	return t.grantCount+min(t.abstentionCount-t.provisionalCount, 1) >= required
}

// hasUnappliedChange reports whether the log holds a configuration change that is not applied.
func (r *replica) hasUnappliedChange() bool {
	return r.store.lastChange.GetIndex() > r.applied.AppliedIndex
}

// listNextVoters returns the voters after the configuration change that the log holds and the
// replica has not applied, if any. Another leader may already have committed entries with them.
func (r *replica) listNextVoters() []uint64 {
	voters := r.applied.Voters
	if !r.hasUnappliedChange() {
		return voters
	}
	change := r.decodeChange(r.store.lastChange)
	voters = slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return id == change.GetNodeId() })
	if change.GetType() == raftpb.ConfChangeAddNode {
		voters = append(voters, change.GetNodeId())
	}
	return voters
}

// requestVote sends a request of Raft, and once per round also to a learner that may be a voter.
func (r *replica) requestVote(request *raftpb.Message) {
	sendTo := func(id uint64) {
		message := encodeMessage(request)
		message.To, message.Challenge = id, r.runID
		message.Commit = r.store.commit // For rejectAsRemoved.
		r.send(message)
	}
	sendTo(request.GetTo())
	firstPeerIndex := slices.IndexFunc(r.applied.Voters, func(id uint64) bool { return id != r.id })
	for _, id := range r.listNextVoters() {
		if !r.isVoter(id) && request.GetTo() == r.applied.Voters[firstPeerIndex] {
			sendTo(id)
		}
	}
}

func (r *replica) hasWon(ballots []*wire.RaftMessage) bool {
	isVouched := r.recovery.isVouched
	return countBallots(ballots, r.applied.Voters).isWon(isVouched) && (isVouched || countBallots(ballots, r.listNextVoters()).isWon(false))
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
	if ballot.From != r.id && ballot.Challenge != r.runID {
		return // An earlier run has campaigned in the same term, possibly with a longer log.
	}
	round := r.findRound(ballot)
	if round == nil || !r.isVoter(ballot.From) && !r.isLearner(ballot.From) {
		return
	}
	if ballot.IsProvisional && containsBallot(*round, ballot.From, ballot.Nonce) {
		return // It must not replace the final abstention for an earlier copy of the request.
	}
	*round = append(slices.DeleteFunc(*round, func(other *wire.RaftMessage) bool { return other.From == ballot.From }), ballot)
	// The replica's own vote proves that its term is durable.
	hasOwnVote := slices.ContainsFunc(*round, func(other *wire.RaftMessage) bool { return other.From == r.id })
	if !hasOwnVote || !r.hasWon(*round) {
		return
	}
	r.timer.isStarting = false
	if ballot.Type != wire.RaftMessageType_RAFT_VOTE_RESPONSE || !r.queryVotes() {
		r.stepBallots(*round)
	}
}

// stepBallots passes ballots that have won to Raft, which takes an abstention for a grant.
func (r *replica) stepBallots(ballots []*wire.RaftMessage) {
	for _, ballot := range ballots {
		r.step(decodeMessage(ballot))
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
	if len(box.unproven) > 0 {
		return nil
	}
	// A nonce from the pre-vote proves that all votes were cast after that replica's restart.
	if ballot.Nonce != 0 && !containsBallot(box.preVotes, ballot.From, ballot.Nonce) {
		return nil
	}
	return &box.votes
}
