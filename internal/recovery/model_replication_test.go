package recovery

// appendEntry appends an entry to the log of the leader id, after which configuration holds.
func (s *modelState) appendEntry(id int, configuration uint8) {
	leader := &s.replicas[id]
	t := &s.terms[leader.term]
	t.lastIndex++
	t.entries[t.lastIndex] = modelEntry{term: leader.term, configuration: configuration, applied: t.configuration, fence: leader.fence}
	leader.setLast(t.getPosition(t.lastIndex))
	leader.matchIndexes[leader.term] = t.lastIndex
}

// proposeEntries lets the leader id append a command or the next change. See propose and reconcile.
func (m *modelSearch) proposeEntries(s *modelState, id int) {
	leader := &s.replicas[id]
	t := &s.terms[leader.term]
	configuration := t.entries[t.lastIndex].configuration
	if isServing := t.entries[t.commit].term == leader.term && t.entries[t.commit].configuration == t.configuration; !isServing {
		return
	}
	if s.used.commands < m.limits.commands {
		next := *s
		next.used.commands++
		next.appendEntry(id, configuration)
		m.visit(&next, modelStep{"replica %d proposes a command at index %d", id, t.lastIndex + 1})
	}
	if configuration == t.configuration && configuration < m.getFinalConfiguration() && leader.outgoingOnly>>(configuration+1)&1 == 0 {
		next := *s
		next.appendEntry(id, configuration+1)
		m.visit(&next, modelStep{"replica %d proposes a change at index %d", id, t.lastIndex + 1})
	}
}

// applyChange lets the leader id apply a committed change.
func (m *modelSearch) applyChange(s *modelState, id int) {
	term := s.replicas[id].term
	t := &s.terms[term]
	if configuration := t.entries[t.commit].configuration; configuration != t.configuration {
		next := *s
		next.terms[term].configuration = configuration
		if !s.replicas[id].isVoter(configuration) {
			next.replicas[id].role = modelFollower
		}
		m.visit(&next, modelStep{"replica %d applies configuration %d", id, configuration})
	}
}

// commitAndAccept lets leader commit entries and accept rejoin requests as early as it can, since a delay only
// postpones the steps that depend on it. See HandleRejoinRequest, and confirmRejoin for the movable node.
func (m *modelSearch) commitAndAccept(s *modelState, leader *modelReplica) {
	term := leader.term
	t := &s.terms[term]
	for index := t.commit + 1; index <= t.lastIndex; index++ {
		if t.entries[index].term == term && s.hasMajority(t.configuration, func(id int) bool { return s.replicas[id].matchIndexes[term] >= index }) {
			t.commit = index
		}
	}
	for id := range s.replicas {
		r := &s.replicas[id]
		if !r.isMovable && m.mayRejoin(r, term, t) && (m.mutant == rejoinNeedsNoRound || s.confirmsLeader(leader)) {
			r.raiseFence(leader.fence)
			r.targetIndexes[term] = t.lastIndex
		}
	}
}

func (m *modelSearch) mayRejoin(r *modelReplica, term uint8, t *modelTerm) bool {
	return r.isRecovering && r.isMember(t.configuration) && r.term <= term && r.targetIndexes[term] == 0 && m.mayKeepID(r, t.configuration)
}

// confirmsLeader reports whether a probe confirms leader.
func (s *modelState) confirmsLeader(leader *modelReplica) bool {
	return s.hasMajority(s.terms[leader.term].configuration, func(id int) bool {
		recipient := s.replicas[id]
		recipient.raiseFence(leader.fence)
		return recipient.mayFollow(leader.term)
	})
}

// acceptEntries delivers to the replica id each prefix of the log of each past or present leader.
func (m *modelSearch) acceptEntries(s *modelState, id int) {
	for term := range uint8(len(s.terms)) {
		r, t := &s.replicas[id], &s.terms[term]
		if !r.mayFollow(term) || r.role == modelLeader && r.term == term {
			continue
		}
		for index := uint8(1); index <= t.lastIndex && r.isMember(t.entries[index].applied); index++ {
			next := *s
			follower, position := &next.replicas[id], t.getPosition(index)
			if next.receiveFence(id, t.getAppendFence(r, index)); !follower.mayFollow(term) {
				m.visit(&next, modelStep{"replica %d is fenced by the leader of term %d", id, term})
				break
			}
			follower.enterTerm(term)
			follower.role, follower.isEmpty, follower.durable = modelFollower, false, modelDurableVote{}
			if index > r.last.index || s.getPrefix(r.last, index) != position {
				follower.setLast(position)
			}
			if r.isEmpty && m.mutant != snapshotEndsTheRebuild {
				follower.rebuildTarget = logPosition{term, r.targetIndexes[term]}
			}
			if !follower.last.isBehind(follower.rebuildTarget) {
				follower.rebuildTarget = logPosition{}
			}
			if position.term == term {
				follower.matchIndexes[term] = max(r.matchIndexes[term], index)
			}
			if target := follower.targetIndexes[term]; target != 0 && index >= target || m.mutant == rejoinEndsTheRecovery {
				follower.endRecovery()
			}
			if follower.last != r.last || follower.matchIndexes != r.matchIndexes || follower.isRecovering != r.isRecovering {
				m.visit(&next, modelStep{"replica %d follows term %d", id, term})
			}
		}
	}
}
