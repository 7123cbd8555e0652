package recovery

import "github.com/primakv/primakv/internal/wire"

// A forced election makes its voters recovering until they have the winner's first entry, and the winner accepts only
// the runs that have voted. A crash of a voter in that interval therefore needs another forced election.
//
// An intact elector is a replica that was trusted or resumed when it voted in a forced election, and that has missed no
// fence or epoch except those of that election. They were raised for no later process of its node, because the
// node's vote was its own. It has all that it has promised, so it keeps a marker and counts toward a forced majority.
// For every other rule it is recovering.

const (
	// electorFenceTerm is the fence term in the marker of an intact elector, whose fence index is State.electorTerm.
	// No log reaches it, so that marker resumes no replica.
	electorFenceTerm = 1<<64 - 1
	// inheritedVoteFlag is set in a marker's vote if its term is State.inheritedVoteTerm.
	inheritedVoteFlag = 1 << 63
)

// isForcedTerm reports whether term is that of a forced election.
func isForcedTerm(term uint64) bool {
	return GetEpoch(term) > 0 && term == GetEpoch(term)<<epochShift+1
}

// resumeElector requires that previous matches disk.
func (s *State) resumeElector(previous markerRecord, disk DiskState) {
	if previous.fence.Term == electorFenceTerm {
		s.electorTerm = previous.fence.Index
	}
	if isForcedTerm(disk.Term) && disk.Vote != 0 && (previous.durable.Term != disk.Term || previous.durable.Vote != disk.Vote) {
		s.inheritedVoteTerm = disk.Term
	}
}

// hasValidMarker reports whether the replica is trusted, resumed or an intact elector.
func (s *State) hasValidMarker() bool {
	return s.trust != wire.ReplicaTrust_TRUST_RECOVERING || s.electorTerm != 0
}

// updateElectorTerm must precede each raise of the fence to the position fence.
func (s *State) updateElectorTerm(fence Position) {
	durable, isMissed := s.record.durable, s.reached.IsBefore(fence)
	hasOwnVote := isForcedTerm(durable.Term) && durable.Vote != 0 && durable.Term != s.inheritedVoteTerm
	switch {
	case fence == Position{Term: s.electorTerm}:
	case fence == Position{Term: durable.Term} && isMissed && hasOwnVote && s.hasValidMarker():
		s.electorTerm = durable.Term
	case isMissed || fence.Term >= s.electorTerm:
		s.electorTerm = 0
	}
}

// isSenderIntactElector reports whether the sender of message is an intact elector, although it knows the fence and the epoch.
func (s *State) isSenderIntactElector(message *wire.RaftMessage) bool {
	return message.IsIntactElector && !getFence(message).IsBefore(s.record.fence) && message.Epoch >= s.epoch
}
