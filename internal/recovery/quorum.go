package recovery

import (
	"slices"

	"github.com/primakv/primakv/internal/wire"
)

// tally counts the votes of one set of voters.
type tally struct {
	voterCount      int
	trustedCount    int
	recoveringCount int
	emptyCount      int
	staleCount      int // The voters with data that have set IsDiskStale, or have not synced their vote.
}

func (t tally) getMajority() int { return t.voterCount/2 + 1 }

func (t tally) hasMajority() bool {
	return t.trustedCount+t.recoveringCount+t.emptyCount+t.staleCount >= t.getMajority()
}

func (t tally) hasTrustedMajority() bool { return t.trustedCount >= t.getMajority() }

// isWon also accepts a recovery quorum, which shares two voters with every majority, so that one of the two
// may have lost state: 2 of 2, 3 of 3, 3 of 4 or 4 of 5. A second empty or stale voter would be a second loss.
func (t tally) isWon() bool {
	return t.hasTrustedMajority() || t.trustedCount+t.recoveringCount+min(t.emptyCount+t.staleCount, 1) >= t.voterCount-t.getMajority()+2
}

func isUnsynced(vote *wire.RaftMessage) bool { return vote.UnsyncedChallenge != 0 }

// CountsUnsyncedVotes is true for three voters. An unsynced vote then wins only with the durable votes of both others, which are a
// majority that remembers the term. Its own part is to refuse a log that lacks what its sender has acknowledged. The sender forgets
// the vote only in a crash, after which it is recovering, and affects no quorum without one of the others that is not lost.
func (s *State) CountsUnsyncedVotes() bool {
	sets := s.replica.ListVoterSets()
	return len(sets) == 1 && len(sets[0]) == 3
}

// countVotes counts at most one of votes for each of voters.
func (s *State) countVotes(votes messageList, voters []uint64) tally {
	t := tally{voterCount: len(voters)}
	for _, id := range voters {
		switch index := slices.IndexFunc(votes, func(vote *wire.RaftMessage) bool { return vote.From == id }); {
		case index < 0:
		case isUnsynced(votes[index]):
			t.staleCount++
		case s.isSenderTrusted(votes[index]):
			t.trustedCount++
		case votes[index].Trust == wire.ReplicaTrust_TRUST_EMPTY:
			t.emptyCount++
		case votes[index].IsDiskStale:
			t.staleCount++
		default:
			t.recoveringCount++
		}
	}
	return t
}

// hasQuorum reports whether votes satisfy isQuorum in each set of voters.
func (s *State) hasQuorum(votes messageList, isQuorum func(tally) bool) bool {
	return !slices.ContainsFunc(s.replica.ListVoterSets(), func(voters []uint64) bool { return !isQuorum(s.countVotes(votes, voters)) })
}
