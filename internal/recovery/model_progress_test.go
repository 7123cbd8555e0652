package recovery

const deadlockViolation = "the group needs an operator"

// findDeadlock requires that the group can commit without an operator once all nodes run and reach each other.
func (m *modelSearch) findDeadlock(s *modelState) (violation string) {
	if len(m.configurations[m.getFinalConfiguration()]) == 1 {
		return "" // A single voter tolerates no loss.
	}
	for id := range s.replicas {
		r := &s.replicas[id]
		if r.role == modelLeader && s.confirmsLeader(r) {
			return ""
		}
		for applied := range m.getFinalConfiguration() + 1 {
			campaign := modelCampaign{last: r.last, applied: applied, fence: logPosition{term: maxModelTerm}}
			if s.mayCampaign(r, applied) &&
				m.hasWon(s, id, campaign, func(voterID int) grantKind { return m.decideGrant(s, s.replicas[voterID], campaign) }) &&
				s.hasMajority(applied, func(voterID int) bool { return m.mayKeepID(&s.replicas[voterID], applied) }) {
				return ""
			}
		}
	}
	return deadlockViolation
}

// mayKeepID reports whether r may rejoin configuration without being removed first.
func (m *modelSearch) mayKeepID(r *modelReplica, configuration uint8) bool {
	return !r.isEmpty || !r.isVoter(configuration) || m.mutant != emptyReplicaIsOnlyALearner && m.mutant != emptyVoterReturnsAsALearner
}
