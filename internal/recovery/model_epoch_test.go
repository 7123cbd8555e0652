package recovery

// isSuperseded restates State.isSuperseded.
func (r *modelReplica) isSuperseded() bool { return r.hasEpoch && r.last.term < modelForcedTerm }

// storeEpoch restates State.RaiseFence. An elector keeps its rejoin, since it requests that only afterward.
func (m *modelSearch) storeEpoch(r *modelReplica) {
	if r.hasEpoch {
		return
	}
	if r.hasEpoch = true; r.isSuperseded() {
		r.isRecovering = true
		clear(r.targetIndexes[:modelForcedTerm])
		if r.role == modelLeader {
			r.role = modelFollower
		}
	}
}

// deliverEpoch lets the replica id receive any message that was sent after the forced election was won.
func (m *modelSearch) deliverEpoch(s *modelState, id int) {
	if m.tracksEpoch && s.terms[modelForcedTerm].isForced && !s.replicas[id].hasEpoch {
		next := *s
		m.storeEpoch(&next.replicas[id])
		m.visit(&next, modelStep{"replica %d stores the epoch of term %d", id, modelForcedTerm})
	}
}

// isSyncedBeforeSending reports whether the entry at position is the first of its epoch in its leader's log. See
// State.HasSyncedEpoch. A crash before that sync equals a crash of the candidate.
func (m *modelSearch) isSyncedBeforeSending(s *modelState, position logPosition) bool {
	if !m.tracksEpoch || m.mutant == epochPrecedesItsFirstEntry || m.mutant == onlyAForcedLeaderSyncs && !s.terms[position.term].isForced {
		return false
	}
	return position.term >= modelForcedTerm && s.getPrefix(position, position.index-1).term < modelForcedTerm
}
