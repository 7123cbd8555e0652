package recovery

import (
	"hash/maphash"
)

// The model_*_test.go files are a bounded model of one group's elections, configuration changes and
// recovery. A message is no part of its state: what a candidate or leader has sent stays deliverable,
// and what a replica has answered stays countable, which covers loss, delay and duplication.
// journal/election-model.md lists the abstractions.

const (
	maxModelReplicas  = 5
	maxModelCampaigns = 3
	maxModelTerm      = 1 + maxModelCampaigns
	maxModelIndex     = 9
)

// modelState has no pointers and no padding, so it is copied and hashed as plain memory. Nothing in it
// names a replica, so states that differ only in the order of replicas are equivalent.
type modelState struct {
	replicas [maxModelReplicas]modelReplica
	modelHistory
}

type modelHistory struct {
	terms     [maxModelTerm + 1]modelTerm
	campaigns [maxModelCampaigns + 1]modelCampaign // Number 0 is unused.
	used      modelBudget

	suspended       modelSuspendedProcess
	fenceEntryCount uint8
}

// modelBudget counts the steps that a search bounds. An interruption of a running process is a restart,
// and also a loss if it has rolled the process back.
type modelBudget struct{ campaigns, commands, restarts, losses uint8 }

// modelTerm is the state of the leader of one term. It outlives the leader, as its messages do.
type modelTerm struct {
	entries       [maxModelIndex + 1]modelEntry
	lastIndex     uint8 // 0 if the term has had no leader.
	commit        uint8
	configuration uint8 // The applied one, as an index of modelSearch.configurations.
}

// modelEntry is empty if it is the first of its term, and otherwise a change or a command.
type modelEntry struct {
	term          uint8
	configuration uint8 // After this entry.
	// applied is the leader's configuration when it appended the entry. Each append with the entry commits it.
	applied uint8
	// Each message with the entry carries fence, and to the movable node also withheldUntil.
	fence, withheldUntil logPosition
}

// logPosition names an entry, and so the log that ends with it.
type logPosition struct{ term, index uint8 }

func (p logPosition) isBehind(other logPosition) bool {
	return p.term < other.term || p.term == other.term && p.index < other.index
}

type modelCampaign struct {
	term      uint8
	last      logPosition
	applied   uint8 // The candidate's configuration.
	isProbing bool  // It has had enough votes, and counts no others.
	// needsNoLogCheck is the result of isInEveryQuorum.
	needsNoLogCheck bool
	fence           logPosition // In the vote requests.
}

type modelRole uint8

const (
	modelFollower modelRole = iota
	modelCandidate
	modelLeader
)

type modelDisk struct {
	isEmpty       bool
	term          uint8
	vote          uint8 // The number of a campaign, or 0.
	last          logPosition
	rebuildTarget logPosition // Zero once the log has reached it.
	fence         logPosition // Of the movable node.
}

type modelProcess struct {
	modelDisk
	role          modelRole
	isRecovering  bool
	durable       modelDurableVote        // Zero unless the term and the vote are unsynced.
	targetIndexes [maxModelTerm + 1]uint8 // By term: 0, or the index in its leader's rejoin response.
	// Only the movable node has the highest position of its log in this process, and the entry for which its rejoin waits.
	reached, pendingFence logPosition
}

type modelReplica struct {
	modelProcess
	membership                 uint8 // Has the bit of each configuration in which the replica is a voter.
	outgoingOnly, incomingOnly uint8 // Likewise, for the joint configurations in which it is in only one set.
	isMovable                  bool  // See model_fence_test.go.
	isLost                     bool  // Its disk counts against the fault model. No rule may read this.
	isOnCopy                   bool  // It is lost, and the operator knows of the restore. Only a search that checks plans sets it.
	isStale                    bool  // It has started behind its restart marker, and has not been trusted since.

	matchIndexes [maxModelTerm + 1]uint8           // By term: the highest acknowledged index.
	grants       [maxModelCampaigns + 1]modelGrant // By campaign.
}

type modelGrant struct {
	kind         grantKind
	confirmed    grantKind // kind, once the candidate has its probe response or needs none.
	isCandidate  bool
	hasRestarted bool // Since the pre-vote or the last grant, so its run ID has changed.
}

type grantKind uint8

const (
	noGrant grantKind = iota
	trustedGrant
	recoveringGrant
	emptyGrant
	staleGrant
)

func (r *modelReplica) isVoter(configuration uint8) bool { return r.membership>>configuration&1 != 0 }

// isMember reports whether the replica is a voter or a learner. Every later voter is a learner.
func (r *modelReplica) isMember(configuration uint8) bool { return r.membership>>configuration != 0 }

func (r *modelReplica) isRebuilding() bool { return r.rebuildTarget != logPosition{} }

func (r *modelReplica) mayFollow(term uint8) bool {
	return r.term <= term && (!r.isRecovering || r.targetIndexes[term] != 0)
}

func (r *modelReplica) enterTerm(term uint8) {
	if term > r.term {
		r.term, r.vote, r.role = term, 0, modelFollower
	}
}

func (r *modelReplica) endRecovery() {
	r.isStale = false
	r.isRecovering, r.isLost, r.isOnCopy, r.targetIndexes, r.rebuildTarget = false, false, false, [maxModelTerm + 1]uint8{}, logPosition{}
}

func (r *modelReplica) setLast(last logPosition) {
	if r.last = last; r.isMovable && r.reached.isBehind(last) {
		r.reached = last
	}
}

func (t *modelTerm) getPosition(index uint8) logPosition {
	return logPosition{t.entries[index].term, index}
}

func (t *modelTerm) contains(position logPosition) bool {
	return position.index <= t.lastIndex && t.entries[position.index].term == position.term
}

// findChange returns the index of the first entry with configuration.
func (t *modelTerm) findChange(configuration uint8) (index uint8) {
	for t.entries[index].configuration != configuration {
		index++
	}
	return index
}

func (s *modelState) getEntry(position logPosition) modelEntry {
	return s.terms[position.term].entries[position.index]
}

// getPrefix returns the position at index, which must not exceed last.index, in the log that ends at last.
func (s *modelState) getPrefix(last logPosition, index uint8) logPosition {
	return s.terms[last.term].getPosition(index)
}

// getLowestConfiguration returns the configuration that a replica whose log ends at last must have committed.
// Replicas have no commit index: each step assumes the one that permits most.
func (s *modelState) getLowestConfiguration(last logPosition) uint8 { return s.getEntry(last).applied }

// getCommitted returns the entry that starts getLowestConfiguration.
func (s *modelState) getCommitted(last logPosition) logPosition {
	return s.getPrefix(last, s.terms[last.term].findChange(s.getLowestConfiguration(last)))
}

// isCommitted reports whether any leader has committed the entry at position.
func (s *modelState) isCommitted(position logPosition) bool {
	for term := range s.terms {
		if t := &s.terms[term]; position.index <= t.commit && t.contains(position) {
			return true
		}
	}
	return false
}

// hasQuorum reports whether the grants satisfy isQuorum in each set of voters of configuration.
func (s *modelState) hasQuorum(configuration uint8, getGrant func(id int) grantKind, isQuorum func(tally) bool) bool {
	var outgoing, incoming tally
	for id := range s.replicas {
		if r := &s.replicas[id]; r.isVoter(configuration) {
			kind := getGrant(id)
			if r.incomingOnly>>configuration&1 == 0 {
				kind.addTo(&outgoing)
			}
			if r.outgoingOnly>>configuration&1 == 0 {
				kind.addTo(&incoming)
			}
		}
	}
	return isQuorum(outgoing) && isQuorum(incoming)
}

func (k grantKind) addTo(t *tally) {
	t.voterCount++
	switch k {
	case trustedGrant:
		t.trustedCount++
	case recoveringGrant:
		t.recoveringCount++
	case emptyGrant:
		t.emptyCount++
	case staleGrant:
		t.staleCount++
	}
}

// hasMajority reports whether a majority of the voters of configuration satisfies condition.
func (s *modelState) hasMajority(configuration uint8, condition func(id int) bool) bool {
	return s.hasQuorum(configuration, func(id int) grantKind {
		if condition(id) {
			return trustedGrant
		}
		return noGrant
	}, tally.hasTrustedMajority)
}

// normalize clears what no later step reads, so that equivalent states are equal.
func (s *modelState) normalize() {
	var isLed [maxModelTerm + 1]bool
	var isRunning [maxModelCampaigns + 1]bool
	for index := range s.replicas {
		switch r := &s.replicas[index]; r.role {
		case modelLeader:
			isLed[r.term] = true
		case modelCandidate:
			isRunning[r.vote] = true
		}
	}
	if s.suspended.role == modelLeader {
		isLed[s.suspended.term] = true
	}
	for number, campaign := range s.campaigns {
		if !isRunning[number] {
			s.suspended.hasRestarted[number] = false
			s.campaigns[number] = modelCampaign{term: campaign.term, last: campaign.last}
		}
	}
	for index := range s.replicas {
		r := &s.replicas[index]
		for term := range s.used.campaigns + 2 {
			if !isLed[term] || r.matchIndexes[term] <= s.terms[term].commit {
				r.matchIndexes[term] = 0
			}
			if term < r.term {
				r.targetIndexes[term] = 0
			}
		}
		if !isLed[r.pendingFence.term] {
			r.pendingFence = logPosition{}
		}
		for number := range s.used.campaigns + 1 {
			if !isRunning[number] {
				r.grants[number] = modelGrant{isCandidate: r.grants[number].isCandidate}
			}
		}
	}
}

// computeFingerprint ignores the order of replicas.
func (s *modelState) computeFingerprint(seed maphash.Seed) uint64 {
	sum := maphash.Comparable(seed, s.modelHistory)
	for index := range s.replicas {
		if r := &s.replicas[index]; r.membership != 0 {
			sum += maphash.Comparable(seed, *r)
		}
	}
	return sum
}
