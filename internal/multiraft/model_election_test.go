package multiraft

// startCampaigns lets the replica id campaign in each term, and in each configuration that it may have applied.
func (m *modelSearch) startCampaigns(s *modelState, id int) {
	r := &s.replicas[id]
	if r.isEmpty {
		return
	}
	highestTerm := uint8(1)
	for _, campaign := range s.campaigns {
		highestTerm = max(highestTerm, campaign.term)
	}
	lowest, next := s.getLowestConfiguration(r.last), s.getEntry(r.last).configuration
	for applied := lowest; applied <= next; applied++ {
		if r.isVoter(applied) && s.isCommitted(s.getPrefix(r.last, s.terms[r.last.term].findChange(applied))) {
			for term := r.term + 1; term <= highestTerm+1; term++ {
				m.startCampaign(s, id, modelCampaign{term: term, last: r.last, applied: applied, next: next})
			}
		}
	}
}

func (m *modelSearch) startCampaign(s *modelState, id int, campaign modelCampaign) {
	// A replica that has forgotten a campaign repeats it under the same number, since Raft repeats the votes.
	r, number := &s.replicas[id], uint8(1)
	for number <= s.used.campaigns && (!r.ballots[number].isCandidate || s.campaigns[number].term != campaign.term) {
		number++
	}
	getPreVote := func(voter modelReplica) ballotKind {
		if voter.term < campaign.term || m.mutant == preVoteForAReachedTermIsGranted && voter.vote == number {
			return m.decideBallot(s, voter, campaign)
		}
		return noBallot
	}
	// Pre-votes may be as old as the candidate's run, and a transfer needs none. So they restrict only a repetition.
	isTransfer := s.terms[campaign.term-1].lastIndex != 0 && r.mayFollow(campaign.term-1)
	needsPreVotes := number <= s.used.campaigns && !isTransfer && m.mutant != preVoteOfAnEarlierRunCounts
	if number > m.limits.campaigns || needsPreVotes && !m.hasWon(s, campaign, getPreVote) {
		return
	}
	next := *s
	if earlier := s.campaigns[number]; m.mutant == voteOfAnEarlierRunCounts && campaign.last.isBehind(earlier.last) {
		campaign.last = earlier.last // The earlier request is still deliverable.
	}
	next.campaigns[number], next.used.campaigns = campaign, max(s.used.campaigns, number)
	r = &next.replicas[id]
	r.term, r.vote, r.role = campaign.term, number, modelCandidate
	r.ballots[number] = modelBallot{kind: m.decideBallot(s, *r, campaign), isCandidate: true}
	m.visit(&next, modelStep{"replica %d campaigns in term %d", id, campaign.term})
}

// decideBallot returns the answer of voter, whose term and vote allow a grant. See receiveVoteRequest.
func (m *modelSearch) decideBallot(s *modelState, voter modelReplica, campaign modelCampaign) ballotKind {
	configuration := s.getLowestConfiguration(voter.last)
	isLearner := voter.isMember(configuration) && !voter.isVoter(configuration)
	if isLearner && (voter.last.term < campaign.term || m.mutant == learnerVotesInALedTerm) {
		voter.last = s.getCommitted(voter.last)
	}
	switch {
	case voter.isEmpty && (voter.isLost || m.hasWitnesses(s, campaign.last)):
		return finalAbstention // A lost disk may have any cluster map, so its witnesses prove nothing.
	case voter.isEmpty || campaign.last.isBehind(voter.last):
		return noBallot
	case voter.isRecovering && m.mutant != restartIsTrusted:
		return recoveringGrant
	}
	return trustedGrant
}

// hasWitnesses reports whether enough desired nodes send a RAFT_LOG_PROOF for the log that ends at last.
func (m *modelSearch) hasWitnesses(s *modelState, last logPosition) bool {
	desiredCount, witnessCount := 0, 0
	for _, r := range s.replicas {
		if r.isVoter(m.getFinalConfiguration()) {
			desiredCount++
			if !last.isBehind(s.getCommitted(r.last)) {
				witnessCount++
			}
		}
	}
	return witnessCount >= min(desiredCount, maxWitnessCount) || m.mutant == abstentionNeedsNoWitness
}

func (m *modelSearch) hasWon(s *modelState, campaign modelCampaign, getBallot func(modelReplica) ballotKind) bool {
	isWonIn := func(configuration uint8) bool {
		var t tally
		for _, voter := range s.replicas {
			if !voter.isVoter(configuration) {
				continue
			}
			t.voterCount++
			switch getBallot(voter) {
			case trustedGrant:
				t.grantCount, t.trustedCount = t.grantCount+1, t.trustedCount+1
			case recoveringGrant:
				t.grantCount++
			case finalAbstention:
				t.abstentionCount++
			}
		}
		return t.isWon(false) || m.mutant == abstentionAloneWins && t.abstentionCount == t.voterCount
	}
	return isWonIn(campaign.applied) && (m.mutant == nextConfigurationIsIgnored || isWonIn(campaign.next))
}

// castVotes delivers the vote request of the candidate id to each other replica.
func (m *modelSearch) castVotes(s *modelState, id int) {
	number := s.replicas[id].vote
	campaign := s.campaigns[number]
	for voterID, voter := range s.replicas {
		isAsked := voterID != id && (voter.isVoter(campaign.applied) || voter.isVoter(campaign.next))
		mayVote := voter.isEmpty || voter.term < campaign.term || voter.term == campaign.term && (voter.vote == 0 || voter.vote == number)
		kind := m.decideBallot(s, voter, campaign)
		isCounted := kind == trustedGrant || !voter.ballots[number].hasRestarted || m.mutant == voteNeedsNoNonceFromThePreVote // See findRound.
		if !isAsked || !mayVote || kind == noBallot || !isCounted {
			continue
		}
		next := *s
		r := &next.replicas[voterID]
		if kind != finalAbstention || m.mutant != abstentionLeavesTheTerm {
			r.enterTerm(campaign.term)
		}
		if kind != finalAbstention {
			r.vote = number
		}
		if !campaign.isQuerying {
			r.ballots[number] = modelBallot{kind: kind}
		}
		m.visit(&next, modelStep{"replica %d votes or abstains in term %d", voterID, campaign.term})
	}
}

// countVotes lets the candidate id lead, or first query its voters, if it has enough votes. See receiveBallot.
func (m *modelSearch) countVotes(s *modelState, id int) {
	number := s.replicas[id].vote
	campaign := s.campaigns[number]
	if campaign.isQuerying || !m.hasWon(s, campaign, func(voter modelReplica) ballotKind { return voter.ballots[number].kind }) {
		return
	}
	next := *s
	next.campaigns[number].isQuerying = true
	m.visit(&next, modelStep{"replica %d has enough votes in term %d", id, campaign.term})
}

// hasProof reports whether the ballot of voter counts if it receives the query now. See vote_proof.go.
func (m *modelSearch) hasProof(voter *modelReplica, number uint8, campaign modelCampaign) bool {
	ballot := voter.ballots[number]
	voterCount := max(len(m.configurations[campaign.applied]), len(m.configurations[campaign.next]))
	switch {
	case voterCount < minQueriedVoterCount, !ballot.hasRestarted, m.mutant == voteNeedsNoProof:
		return true
	case m.mutant == fourVotersNeedNoProofs:
		return voterCount == 4
	case m.mutant == abstentionNeedsNoProof:
		return ballot.kind == finalAbstention
	case m.mutant == proofNamesTheNonce:
		return voter.vote == number && ballot.kind == trustedGrant && !voter.isRecovering
	}
	return m.mutant == proofNamesOnlyTheVote && voter.vote == number
}

// collectProofs delivers each proof as early as it can be sent, and makes the candidate id a leader if they suffice.
func (m *modelSearch) collectProofs(s *modelState, id int) (violation string) {
	candidate := &s.replicas[id]
	number, campaign := candidate.vote, s.campaigns[candidate.vote]
	for voterID := range s.replicas {
		if voter := &s.replicas[voterID]; m.hasProof(voter, number, campaign) {
			voter.ballots[number].proven = voter.ballots[number].kind
		}
	}
	if !m.hasWon(s, campaign, func(voter modelReplica) ballotKind { return voter.ballots[number].proven }) {
		return ""
	}
	t := &s.terms[campaign.term]
	if t.lastIndex != 0 {
		return "the term has had a leader"
	}
	*t = modelTerm{lastIndex: candidate.last.index, configuration: campaign.applied}
	copy(t.entries[:], s.terms[candidate.last.term].entries[:t.lastIndex+1])
	t.commit = t.findChange(campaign.applied)
	candidate.role = modelLeader
	candidate.endRecovery()
	s.appendEntry(id, campaign.next)
	for voterID := range s.replicas {
		if voter := &s.replicas[voterID]; voter.isRecovering && voter.ballots[number].proven != noBallot && !voter.ballots[number].hasRestarted {
			voter.targetIndexes[campaign.term] = t.lastIndex // An elector is admitted without a round.
		}
	}
	return ""
}
