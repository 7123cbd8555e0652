package multiraft

import "slices"

// restart returns s after the replica id has started on disk.
func (s modelState) restart(id int, disk modelDisk) modelState {
	r := &s.replicas[id]
	if disk.isEmpty {
		disk.term = 0
	}
	r.modelDisk, r.role, r.isRecovering, r.targetIndexes = disk, modelFollower, true, [maxModelTerm + 1]uint8{}
	for number := range r.ballots {
		r.ballots[number].hasRestarted = number > 0 && number <= int(s.used.campaigns)
	}
	return s
}

// restartReplica restarts the replica id on its own disk. A leader sends entries before it has synced
// them, so it may lose those that it has not committed.
func (m *modelSearch) restartReplica(s *modelState, id int) {
	r := &s.replicas[id]
	for disk := r.modelDisk; s.used.restarts < m.limits.restarts; disk.last = s.getPrefix(disk.last, disk.last.index-1) {
		next := s.restart(id, disk)
		next.used.restarts++
		m.visit(&next, modelStep{"replica %d restarts with last index %d", id, disk.last.index})
		if r.role != modelLeader || disk.last.term != r.term || disk.last.index <= s.terms[r.term].commit {
			return
		}
	}
}

// loseDisk restarts the replica id on an empty disk or an old copy, unless another loss has not ended.
// An old copy may hold any log that has existed, with no vote or with any that the replica has granted.
func (m *modelSearch) loseDisk(s *modelState, id int) {
	r := &s.replicas[id]
	if s.used.losses == m.limits.losses || !r.isLost && slices.ContainsFunc(s.replicas[:], func(other modelReplica) bool { return other.isLost }) {
		return
	}
	startOn := func(disk modelDisk, step modelStep) {
		next := s.restart(id, disk)
		next.used.losses++
		next.replicas[id].isLost = true
		m.visit(&next, step)
	}
	startOn(modelDisk{isEmpty: true}, modelStep{"replica %d is wiped in term %d", id, r.term})
	for term := range uint8(len(s.terms)) {
		for index := uint8(1); index <= s.terms[term].lastIndex; index++ {
			last := s.terms[term].getPosition(index)
			if last.term != term || !r.isMember(s.getLowestConfiguration(last)) {
				continue
			}
			startOn(modelDisk{term: term, last: last}, modelStep{"replica %d returns to a copy with last index %d", id, index})
			for number, ballot := range r.ballots {
				if campaign := s.campaigns[number]; ballot.kind != noBallot && !ballot.isCandidate && campaign.term > term && r.vote != uint8(number) {
					startOn(modelDisk{term: campaign.term, vote: uint8(number), last: last}, modelStep{"replica %d returns to a copy with its vote in term %d", id, campaign.term})
				}
			}
		}
	}
}

// endLossOfRemovedReplica ends the loss of the wiped replica id once every desired node has applied its
// removal. It has no tombstone, so it goes on abstaining.
func (m *modelSearch) endLossOfRemovedReplica(s *modelState, id int) {
	r, final := &s.replicas[id], m.getFinalConfiguration()
	if r.isLost && r.isEmpty && s.used.losses < m.limits.losses && !slices.ContainsFunc(s.replicas[:], func(other modelReplica) bool {
		return other.isVoter(final) && r.isMember(s.getLowestConfiguration(other.last))
	}) {
		next := s.restart(id, r.modelDisk) // The node deletes the empty replica, and with it any admission.
		next.replicas[id].isLost = false
		m.visit(&next, modelStep{"replica %d no longer counts against configuration %d", id, final})
	}
}
