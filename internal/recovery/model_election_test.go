package recovery

import (
	"strings"
)

// startCampaigns lets the replica id campaign in each term, and in each configuration that it may have applied.
func (m *modelSearch) startCampaigns(s *modelState, id int) {
	r := &s.replicas[id]
	highestTerm := uint8(1)
	for _, campaign := range s.campaigns {
		highestTerm = max(highestTerm, campaign.term)
	}
	for applied := range m.getFinalConfiguration() + 1 {
		if s.mayCampaign(r, applied) {
			for term := r.term + 1; term <= min(highestTerm+1, maxModelTerm); term++ {
				for _, fence := range m.listCampaignFences(s, id, term) {
					m.startCampaign(s, id, modelCampaign{term: term, last: r.last, applied: applied, needsNoLogCheck: m.isInEveryQuorum(r, applied), fence: fence})
				}
			}
		}
	}
}

func (m *modelSearch) isInEveryQuorum(r *modelReplica, applied uint8) bool {
	return len(m.configurations[applied]) == 2 && (!r.isRecovering || m.mutant == restartedVoterOfTwoNeedsNoLogCheck)
}

// mayCampaign reports whether r is a voter of the configuration applied, and may have applied it last.
func (s *modelState) mayCampaign(r *modelReplica, applied uint8) bool {
	return !r.isEmpty && r.isVoter(applied) && s.getLowestConfiguration(r.last) <= applied && applied <= s.getEntry(r.last).configuration &&
		s.isCommitted(s.getPrefix(r.last, s.terms[r.last.term].findChange(applied)))
}

func (m *modelSearch) startCampaign(s *modelState, id int, campaign modelCampaign) {
	// A replica that has forgotten a campaign repeats it under the same number, since Raft repeats the votes.
	// A voter of this release does not, which only the movable node needs. See repeatsVoteForAnotherRun.
	r, number := &s.replicas[id], uint8(1)
	isRepeatable := !r.isMovable || m.mutant == voteIsRepeatedForAnotherRun
	for number <= s.used.campaigns && (!isRepeatable || !r.grants[number].isCandidate || s.campaigns[number].term != campaign.term) {
		number++
	}
	getPreVote := func(voterID int) grantKind {
		if voter := s.replicas[voterID]; voter.term < campaign.term || m.mutant == preVoteForAReachedTermIsGranted && voter.vote == number {
			return m.decideGrant(s, voter, campaign)
		}
		return noGrant
	}
	// Pre-votes may be as old as the candidate's run, and a transfer needs none. So they restrict only a repetition.
	isTransfer := s.terms[campaign.term-1].lastIndex != 0 && r.mayFollow(campaign.term-1)
	needsPreVotes := number <= s.used.campaigns && !isTransfer && m.mutant != preVoteOfAnEarlierRunCounts
	if number > m.limits.campaigns || needsPreVotes && !m.hasWon(s, id, campaign, getPreVote) {
		return
	}
	next := *s
	if earlier := s.campaigns[number]; m.mutant == voteOfAnEarlierRunCounts && campaign.last.isBehind(earlier.last) {
		campaign.last = earlier.last // The earlier request is still deliverable.
	}
	next.campaigns[number], next.used.campaigns = campaign, max(s.used.campaigns, number)
	r = &next.replicas[id]
	r.raiseFence(campaign.fence)
	next.suspended.hasRestarted[number] = s.suspended.exists
	r.term, r.vote, r.role, r.durable = campaign.term, number, modelCandidate, modelDurableVote{}
	r.grants[number] = modelGrant{kind: m.decideGrant(s, *r, campaign), isCandidate: true}
	m.visit(&next, modelStep{"replica %d campaigns in term %d", id, campaign.term})
}

// decideGrant returns the answer of voter, whose term and vote allow a grant. See receiveVoteRequest.
func (m *modelSearch) decideGrant(s *modelState, voter modelReplica, campaign modelCampaign) grantKind {
	voter.raiseFence(campaign.fence)
	switch {
	case voter.isEmpty && m.mutant == emptyReplicaIsOnlyALearner:
		return noGrant
	case voter.isEmpty && (voter.isLost || campaign.needsNoLogCheck || m.passesLogCheck(s, campaign.last)):
		return emptyGrant // A lost disk may have any cluster map, so the log check shows nothing.
	case voter.isEmpty || campaign.last.isBehind(voter.last):
		return noGrant
	case voter.isRebuilding():
		return emptyGrant // A leader has confirmed its membership, so it needs no log check.
	case voter.isStale && m.mutant != electionIgnoresTheMarker:
		return staleGrant
	case voter.isRecovering && m.mutant != restartIsTrusted:
		return recoveringGrant
	}
	return trustedGrant
}

// passesLogCheck reports whether enough desired nodes know of no committed entry beyond the log that ends at last.
func (m *modelSearch) passesLogCheck(s *modelState, last logPosition) bool {
	desiredCount, checkedCount := 0, 0
	for _, r := range s.replicas {
		if r.isVoter(m.getFinalConfiguration()) {
			desiredCount++
			if !last.isBehind(s.getCommitted(r.last)) {
				checkedCount++
			}
		}
	}
	return checkedCount >= min(desiredCount, maxCheckedNodeCount) || m.mutant == emptyVoteNeedsNoLogCheck
}

func (m *modelSearch) hasWon(s *modelState, candidateID int, campaign modelCampaign, getGrant func(id int) grantKind) bool {
	isWon := func(t tally) bool {
		return t.hasTrustedMajority() || t.isWon() || m.mutant == emptyVoteAloneWins && t.emptyCount == t.voterCount
	}
	getCountedGrant := func(id int) grantKind {
		if kind := getGrant(id); !s.replicas[id].isMovable || m.isCountedWithFence(kind, campaign, id == candidateID) {
			return kind
		}
		return noGrant
	}
	return s.hasQuorum(campaign.applied, getCountedGrant, isWon) && (!s.replicas[candidateID].isMovable || getCountedGrant(candidateID) != noGrant)
}

// castVotes delivers the vote request of the candidate id to each other replica.
func (m *modelSearch) castVotes(s *modelState, id int) {
	number := s.replicas[id].vote
	campaign := s.campaigns[number]
	for voterID, voter := range s.replicas {
		isAsked := voterID != id && voter.isVoter(campaign.applied)
		mayVote := voter.term < campaign.term || voter.term == campaign.term && (voter.vote == 0 || voter.vote == number)
		kind := m.decideGrant(s, voter, campaign)
		isCounted := kind == trustedGrant || !voter.grants[number].hasRestarted || m.mutant == voteNeedsNoRunFromThePreVote
		if !isAsked || !mayVote || kind == noGrant || !isCounted {
			continue
		}
		next := *s
		r := &next.replicas[voterID]
		next.receiveFence(voterID, campaign.fence)
		if kind != emptyGrant || m.mutant != emptyVoteLeavesTheTerm {
			r.enterTerm(campaign.term)
			r.vote = number
		}
		if !campaign.isProbing {
			if m.mutant != voteOmitsTheFence && s.replicas[id].fence.isBehind(r.fence) {
				lost := next
				m.visit(&lost, modelStep{"replica %d votes in term %d, and the response is lost", voterID, campaign.term})
				next.receiveFence(id, r.fence)
			}
			if r.isMovable {
				next.suspended.hasRestarted[number] = s.suspended.exists
				if r.fence.isBehind(next.replicas[id].fence) {
					kind = kind.distrust()
				}
			}
			r.grants[number] = modelGrant{kind: kind}
		}
		r.durable = modelDurableVote{}
		m.castUnsyncedVote(next, voterID, voter)
		m.visit(&next, modelStep{"replica %d votes in term %d", voterID, campaign.term})
	}
}

// countVotes lets the candidate id lead, or first probe its voters, if it has enough votes. See HandleVote.
func (m *modelSearch) countVotes(s *modelState, id int) {
	number := s.replicas[id].vote
	campaign := s.campaigns[number]
	if campaign.isProbing || !m.hasWon(s, id, campaign, func(voterID int) grantKind { return s.replicas[voterID].grants[number].kind }) {
		return
	}
	next := *s
	next.campaigns[number].isProbing = true
	m.visit(&next, modelStep{"replica %d has enough votes in term %d", id, campaign.term})
}

// isConfirmed reports whether the grant of voter counts if it receives the probe now.
func (m *modelSearch) isConfirmed(voter *modelReplica, number uint8, campaign modelCampaign) bool {
	grant := voter.grants[number]
	outgoing, incoming, _ := strings.Cut(m.configurations[campaign.applied], "&")
	voterCount := max(len(outgoing), len(incoming))
	switch {
	case voterCount < minProbedVoterCount, !grant.hasRestarted, m.mutant == voteNeedsNoProbe:
		return true
	case m.mutant == fourVotersNeedNoProbe:
		return voterCount == 4
	case m.mutant == emptyVoteNeedsNoProbe:
		return grant.kind == emptyGrant
	case m.mutant == probeChecksTheTrust:
		return voter.vote == number && grant.kind == trustedGrant && !voter.isRecovering
	}
	return m.mutant == probeChecksOnlyTheVote && voter.vote == number
}

// confirmVotes delivers each probe response as early as it can be sent, and makes the candidate id a leader if they suffice.
func (m *modelSearch) confirmVotes(s *modelState, id int) (violation string) {
	candidate := &s.replicas[id]
	number, campaign := candidate.vote, s.campaigns[candidate.vote]
	for voterID := range s.replicas {
		if voter := &s.replicas[voterID]; m.isConfirmed(voter, number, campaign) {
			voter.grants[number].confirmed = voter.grants[number].kind
		}
	}
	getGrant := func(voterID int) grantKind { return s.replicas[voterID].grants[number].confirmed }
	if !m.hasWon(s, id, campaign, getGrant) || candidate.isMovable && candidate.fence.term > campaign.term { // See RecordElection.
		return ""
	}
	t := &s.terms[campaign.term]
	if t.lastIndex != 0 {
		return "the term has had a leader"
	}
	*t = modelTerm{lastIndex: candidate.last.index, configuration: campaign.applied}
	copy(t.entries[:], s.terms[candidate.last.term].entries[:t.lastIndex+1])
	for index := range t.lastIndex + 1 {
		t.entries[index].fence, t.entries[index].withheldUntil = candidate.fence, logPosition{}
	}
	t.commit = t.findChange(campaign.applied)
	candidate.role = modelLeader
	candidate.endRecovery()
	s.appendEntry(id, s.getEntry(candidate.last).configuration)
	for voterID := range s.replicas {
		// An elector rejoins without a round.
		switch voter := &s.replicas[voterID]; {
		case voterID == id || voter.grants[number].confirmed == noGrant:
		case !voter.isMovable:
			if voter.isRecovering && !voter.grants[number].hasRestarted {
				voter.targetIndexes[campaign.term] = t.lastIndex
			}
		case !m.acceptsElector(candidate.fence, campaign.term):
		case !voter.grants[number].hasRestarted:
			voter.receiveRejoinResponse(campaign.term, t.lastIndex, candidate.fence)
		case s.suspended.exists && !s.suspended.hasRestarted[number]:
			s.suspended.receiveRejoinResponse(campaign.term, t.lastIndex, candidate.fence)
		}
	}
	return ""
}
