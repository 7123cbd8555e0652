package recovery

const (
	// minProbedVoterCount is the smallest configuration whose votes a candidate must confirm with a probe. A
	// voter can lose its vote with its disk, and rejoin in an earlier term. In a smaller configuration, every
	// quorum that could accept it includes the candidate, which has left that term.
	minProbedVoterCount = 4

	// maxCheckedNodeCount is the number of desired nodes that must know of no committed entry beyond the log
	// of a candidate that counts an empty voter. Two may not know that the voter was removed: the target of a
	// move, and one on a stale disk. Fewer desired nodes include no target, because placement adds a third
	// replica before it moves one.
	maxCheckedNodeCount = 3
)

// tally counts the votes of one configuration.
type tally struct {
	voterCount      int
	trustedCount    int // Includes the resumed voters that have reached the fence.
	recoveringCount int
	emptyCount      int
}

func (t tally) getMajority() int { return t.voterCount/2 + 1 }

func (t tally) hasMajority() bool {
	return t.trustedCount+t.recoveringCount+t.emptyCount >= t.getMajority()
}

func (t tally) hasTrustedMajority() bool { return t.trustedCount >= t.getMajority() }

// hasRecoveryQuorum reports whether the votes share two voters with every majority, so that one of the two
// may have lost state: 2 of 2, 3 of 3, 3 of 4 or 4 of 5. A second empty voter would be a second loss.
func (t tally) hasRecoveryQuorum() bool {
	return t.trustedCount+t.recoveringCount+min(t.emptyCount, 1) >= t.voterCount-t.getMajority()+2
}

func (t tally) isWon() bool { return t.hasTrustedMajority() || t.hasRecoveryQuorum() }
