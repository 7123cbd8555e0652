package recovery

import "slices"

const staleForcedMajorityViolation = "a forced majority lacks an entry that was committed after the first forced election"

// modelForcedFence is the fence that the winner of the forced election raises.
var modelForcedFence = logPosition{term: modelForcedTerm}

// modelElector is the part of a marker that elector.go adds. It is zero unless modelSearch.tracksElectors is set.
type modelElector struct {
	hasOwnForcedVote bool // The marker has the vote in modelForcedTerm, without inheritedVoteFlag.
	isIntactElector  bool // Implies isRecovering, and excludes isResumed.
}

// updateElector restates State.updateElectorTerm.
func (r *modelReplica) updateElector(fence logPosition) {
	switch isMissed := !r.hasReached(fence); {
	case fence == modelForcedFence && r.isIntactElector:
	case fence == modelForcedFence && isMissed && r.term == modelForcedTerm && r.hasOwnForcedVote && r.hasMarker():
		r.isIntactElector, r.isRecovering, r.isResumed = true, true, false
	case isMissed || fence.term >= modelForcedTerm:
		r.isIntactElector = false
	}
}

// recordForcedVote must follow each vote of r.
func (m *modelSearch) recordForcedVote(r *modelReplica, campaign modelCampaign) {
	if m.tracksElectors && campaign.isForced {
		if r.hasOwnForcedVote = r.hasMarker(); r.isEmpty {
			r.otherHost.precedesForce = r.otherHost != modelHost{}
		}
	}
}

// forceVoter makes the recovering replica id count in the forced election, as its candidate or as a voter. The
// operator forces no lost disk.
func (m *modelSearch) forceVoter(s *modelState, id int) {
	r := &s.replicas[id]
	if !m.tracksElectors || r.isLost || !s.campaigns[r.vote].isForced || s.campaigns[r.vote].isProbing || r.grants[r.vote].kind != recoveringGrant {
		return
	}
	next := *s
	next.replicas[id].grants[r.vote].kind, next.replicas[id].otherHost.precedesForce = trustedGrant, r.otherHost != modelHost{}
	m.visit(&next, modelStep{"replica %d is forced in term %d", id, r.term})
}

// raiseForcedFence covers a winner that crashes between its fence and its first entry: the candidate id may raise the fence at any time.
func (m *modelSearch) raiseForcedFence(s *modelState, id int) {
	if m.tracksElectors && s.campaigns[s.replicas[id].vote].isForced {
		next := *s
		next.replicas[id].raiseFence(modelForcedFence)
		m.visit(&next, modelStep{"replica %d raises the fence of term %d", id, modelForcedTerm})
	}
}

// listReturns returns the bounds of host, also with a copy of a later process's disk that differs only in its forced vote.
func (m *modelSearch) listReturns(s *modelState, host modelHost) []modelHost {
	if host.precedesForce && slices.ContainsFunc(s.replicas[:], func(r modelReplica) bool { return r.membership != 0 && !r.hasEpoch }) {
		return nil // docs/operations.md forbids that host until the dead node has returned.
	}
	number := slices.IndexFunc(s.campaigns[:], func(campaign modelCampaign) bool { return campaign.isForced })
	if !m.tracksElectors || number < 0 || host.disk.term >= modelForcedTerm {
		return host.listBounds()
	}
	copied := host
	copied.disk.term, copied.disk.vote = modelForcedTerm, uint8(number)
	copied.elector.hasOwnForcedVote = m.mutant == inheritedVoteMakesAnElector
	return append(host.listBounds(), copied.listBounds()...)
}

// findStaleForcedMajority models a second forced election as one step from s, without a change of voters. Each majority
// that State.hasForcedMajority accepts without an empty voter must hold all entries that the first one's epoch has committed.
func (m *modelSearch) findStaleForcedMajority(s *modelState) (violation string) {
	for term := uint8(modelForcedTerm); term <= maxModelTerm; term++ {
		committed := s.terms[term].getPosition(s.terms[term].commit)
		if committed.term < modelForcedTerm {
			continue
		}
		for voterMask := range uint8(1) << len(m.configurations[0]) {
			var fence, last logPosition
			for id := range s.replicas {
				if r := &s.replicas[id]; voterMask>>id&1 != 0 {
					fence, last = getLaterPosition(fence, r.fence), getLaterPosition(last, r.last)
				}
			}
			hasEntry := last.index >= committed.index && s.getPrefix(last, committed.index) == committed
			if !hasEntry && s.hasMajority(0, func(id int) bool { return voterMask>>id&1 != 0 && m.isCountedWhenForced(s.replicas[id], fence) }) {
				return staleForcedMajorityViolation
			}
		}
	}
	return ""
}

// isCountedWhenForced reports whether voter counts after it has received fence. The operator may force each disk that is not lost.
func (m *modelSearch) isCountedWhenForced(voter modelReplica, fence logPosition) bool {
	if !voter.isIntactElector || m.mutant != electorIgnoresLaterFences {
		voter.raiseFence(fence)
	}
	return !voter.isLost || voter.hasMarker()
}

func getLaterPosition(a, b logPosition) logPosition {
	if a.isBehind(b) {
		return b
	}
	return a
}
