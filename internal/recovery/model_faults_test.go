package recovery

import "slices"

// restart returns s after the replica id has started on disk.
func (m *modelSearch) restart(s modelState, id int, disk modelDisk) modelState {
	r := &s.replicas[id]
	if disk.isEmpty {
		disk = modelDisk{isEmpty: true}
	}
	r.modelProcess = modelProcess{modelDisk: disk, isRecovering: true}
	r.setLast(disk.last)
	for number := range r.grants {
		r.grants[number].hasRestarted = number > 0 && number <= int(s.used.campaigns)
	}
	return s
}

// restartReplica restarts the replica id on its own disk. A leader sends entries before it has synced
// them, so it may lose those that it has not committed.
func (m *modelSearch) restartReplica(s *modelState, id int) {
	r := &s.replicas[id]
	m.forgetUnsyncedVote(s, id)
	for disk := r.modelDisk; ; disk.last = s.getPrefix(disk.last, disk.last.index-1) {
		if s.used.restarts < m.limits.restarts {
			next := m.restart(*s, id, disk)
			next.used.restarts++
			m.visit(&next, modelStep{"replica %d restarts with last index %d", id, disk.last.index})
		}
		if r.role != modelLeader || disk.last.term != r.term || disk.last.index <= s.terms[r.term].commit {
			return
		}
	}
}

func (m *modelSearch) mayLoseDisk(s *modelState, id int) bool {
	return s.used.losses < m.limits.losses &&
		(m.overlapsWipes || s.replicas[id].isLost || !slices.ContainsFunc(s.replicas[:], func(other modelReplica) bool { return other.isLost }))
}

// loseDisk restarts the replica id on an empty disk or a stale copy, unless another loss has not ended.
// A stale copy may hold any log that has existed, with no vote or with any that the replica has granted.
func (m *modelSearch) loseDisk(s *modelState, id int) {
	r := &s.replicas[id]
	isReserved := m.movesNode && !r.isMovable && s.used.losses+1 == m.limits.losses // The last loss is for the former process.
	if !m.mayLoseDisk(s, id) || isReserved {
		return
	}
	startOn := func(disk modelDisk, step modelStep) {
		next := m.restart(*s, id, disk)
		if m.hasMarkers {
			next.replicas[id].isStale = r.isStale || r.isMarkerAhead(disk)
			if m.overlapsWipes && !disk.isEmpty && !next.replicas[id].isStale {
				return // Nothing reveals this copy.
			}
		}
		next.used.losses++
		next.replicas[id].isLost, next.replicas[id].isOnCopy = true, m.checksPlans && !disk.isEmpty
		m.visit(&next, step)
	}
	startOn(modelDisk{isEmpty: true}, modelStep{"replica %d is wiped in term %d", id, r.term})
	if m.overlapsWipes && !m.hasMarkers || m.movesNode {
		return
	}
	for term := range uint8(len(s.terms)) {
		for index := uint8(1); index <= s.terms[term].lastIndex; index++ {
			last := s.terms[term].getPosition(index)
			if last.term != term || !r.isMember(s.getLowestConfiguration(last)) {
				continue
			}
			startOn(modelDisk{term: term, last: last}, modelStep{"replica %d returns to a copy with last index %d", id, index})
			for number, grant := range r.grants {
				if campaign := s.campaigns[number]; grant.kind != noGrant && !grant.isCandidate && campaign.term > term && r.vote != uint8(number) {
					startOn(modelDisk{term: campaign.term, vote: uint8(number), last: last}, modelStep{"replica %d returns to a copy with its vote in term %d", id, campaign.term})
				}
			}
		}
	}
}

// endLossOfRemovedReplica ends the loss of the wiped replica id once every desired node has applied its
// removal. It has no tombstone, so it goes on voting.
func (m *modelSearch) endLossOfRemovedReplica(s *modelState, id int) {
	r, final := &s.replicas[id], m.getFinalConfiguration()
	if r.isLost && r.isEmpty && s.used.losses < m.limits.losses && !slices.ContainsFunc(s.replicas[:], func(other modelReplica) bool {
		return other.isVoter(final) && r.isMember(s.getLowestConfiguration(other.last))
	}) {
		next := m.restart(*s, id, r.modelDisk) // The node deletes the empty replica, and with it any rejoin response.
		next.replicas[id].isLost = false
		m.visit(&next, modelStep{"replica %d no longer counts against configuration %d", id, final})
	}
}
