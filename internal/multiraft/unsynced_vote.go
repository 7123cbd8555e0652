package multiraft

import "github.com/primakv/primakv/internal/wire"

// After a restart of its leader, a group of three needs all voters, and would wait for one whose disk hangs. That voter therefore
// also sends its vote before the sync. See recovery.State.countsUnsyncedVotes for where it counts, and journal/bug-hung-voter-blocks-an-election.md.

// holdUnsyncedVote keeps a copy of vote, which waits for a sync.
func (r *replica) holdUnsyncedVote(vote *wire.RaftMessage) {
	if !vote.Reject && !r.store.isEmpty() && r.lastWrite.isPending() {
		r.unsyncedVote = vote.CloneVT()
		r.unsyncedVote.Challenge, r.unsyncedVote.UnsyncedChallenge = 0, vote.Challenge
	}
}

// tickUnsyncedVote repeats the held vote until a leader appears or the log is durable.
func (r *replica) tickUnsyncedVote() {
	if r.leaderID != 0 || !r.lastWrite.isPending() {
		r.unsyncedVote = nil
	}
	if r.unsyncedVote != nil && r.isNodeBlocked() {
		r.send(r.unsyncedVote.CloneVT())
	}
}

func (r *replica) isNodeBlocked() bool {
	return r.getCondition(r.id) == wire.HealthCondition_HEALTH_BLOCKED
}
