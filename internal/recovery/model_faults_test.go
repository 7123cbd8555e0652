package recovery

import "slices"

// restart returns s after the replica id has started on disk without a marker. It may have started on another
// host, so its last marker remains.
func (m *modelSearch) restart(s modelState, id int, disk modelDisk) modelState {
	r := &s.replicas[id]
	if disk.isEmpty {
		disk = modelDisk{isEmpty: true}
	}
	if m.hasMarkers() && r.hasMarker() {
		r.otherHost = s.makeHost(r, r.modelDisk)
	}
	r.modelDisk, r.role, r.isRecovering, r.targetIndexes = disk, modelFollower, true, [maxModelTerm + 1]uint8{}
	r.isResumed, r.fence, r.pendingFence, r.reached = false, logPosition{}, logPosition{}, logPosition{}
	r.modelElector = modelElector{}
	for number := range r.grants {
		r.grants[number].hasRestarted = number > 0 && number <= int(s.used.campaigns)
	}
	return s
}

// resume returns s after the replica id has started on host, whose marker matches its disk.
func (m *modelSearch) resume(s modelState, id int, host modelHost) modelState {
	s = m.restart(s, id, host.disk)
	s.used.resumes++
	r := &s.replicas[id]
	r.isResumed, r.reached = !host.elector.isIntactElector, host.reached
	r.raiseFence(host.fence)
	r.modelElector, r.hasEpoch = host.elector, host.hasEpoch
	return s
}

// restartReplica restarts the replica id on its own disk. A leader sends entries before it has synced
// them, so it may lose those that it has not committed.
func (m *modelSearch) restartReplica(s *modelState, id int) {
	r := &s.replicas[id]
	for disk := r.modelDisk; ; disk.last = s.getPrefix(disk.last, disk.last.index-1) {
		if s.used.restarts < m.limits.restarts {
			next := m.restart(*s, id, disk)
			next.used.restarts++
			if m.tracksElectors && m.mutant != restartLosesTheFence {
				next.replicas[id].fence = r.fence
			}
			m.visit(&next, modelStep{"replica %d restarts with last index %d", id, disk.last.index})
		}
		if s.used.resumes < m.limits.resumes && (r.hasMarker() || !r.isEmpty && m.mutant == recoveringReplicaHasAMarker) {
			for _, host := range s.makeHost(r, disk).listBounds() {
				next := m.resume(*s, id, host)
				next.replicas[id].otherHost = r.otherHost
				m.visit(&next, modelStep{"replica %d resumes with last index %d", id, disk.last.index})
			}
		}
		if r.role != modelLeader || disk.last.term != r.term || disk.last.index <= s.terms[r.term].commit || m.isSyncedBeforeSending(s, disk.last) {
			return
		}
	}
}

func (m *modelSearch) mayLoseDisk(s *modelState, id int) bool {
	return s.used.losses < m.limits.losses && (s.replicas[id].isLost || !slices.ContainsFunc(s.replicas[:], func(other modelReplica) bool { return other.isLost }))
}

// returnToOtherHost is the loss that no marker shows: the replica id resumes from a stale disk and its stale marker.
func (m *modelSearch) returnToOtherHost(s *modelState, id int) {
	host := s.replicas[id].otherHost
	if host == (modelHost{}) || s.used.resumes >= m.limits.resumes || !m.mayLoseDisk(s, id) {
		return
	}
	for _, bound := range m.listReturns(s, host) {
		next := m.resume(*s, id, bound)
		next.used.losses++
		r := &next.replicas[id]
		if r.isLost = true; r.otherHost.disk == host.disk && r.otherHost.fence == host.fence {
			r.otherHost = modelHost{}
		}
		m.visit(&next, modelStep{"replica %d returns to its other host with last index %d", id, host.disk.last.index})
	}
}

// listBounds returns h with the lowest and with the highest position that its marker may have reached.
func (h modelHost) listBounds() []modelHost {
	lowest := h
	lowest.reached = logPosition{}
	return []modelHost{lowest, h}
}

// loseDisk restarts the replica id on an empty disk or a stale copy, unless another loss has not ended.
// A stale copy may hold any log that has existed, with no vote or with any that the replica has granted.
func (m *modelSearch) loseDisk(s *modelState, id int) {
	r := &s.replicas[id]
	if m.hasOnlyReturns || !m.mayLoseDisk(s, id) {
		return
	}
	startOn := func(disk modelDisk, step modelStep) {
		next := m.restart(*s, id, disk)
		next.used.losses++
		next.replicas[id].isLost, next.replicas[id].hasEpoch = true, r.hasEpoch && disk.last.term >= modelForcedTerm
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
