package recovery

import (
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
)

// modelStep describes a step by a format with two verbs, for the replica and for value.
type modelStep struct {
	format string
	id     int
	value  uint8
}

type modelTrace struct {
	previous *modelTrace
	step     modelStep
}

type tracedState struct {
	state modelState
	trace *modelTrace
}

// modelSearch visits every reachable state, by default in breadth-first order, so a violation has a shortest trace.
type modelSearch struct {
	configurations []string // The voters before and after each change, one digit per replica. "12&123" is a joint configuration.
	limits         modelBudget
	mutant         modelMutant
	checksPlans    bool // It adds findUnsafePlan.
	// overlapsWipes exceeds the fault model: disks are only wiped, but several at a time. The group may then stop.
	overlapsWipes    bool
	hasMarkers       bool // With overlapsWipes, copies that are behind their markers overlap too.
	hasUnsyncedVotes bool // See model_unsynced_vote_test.go.
	movesNode        bool // See model_fence_test.go.

	seed         maphash.Seed
	fingerprints map[uint64]struct{}
	queue        []*tracedState
	trace        *modelTrace // Leads to the state that is being expanded.
	violation    string      // Empty, or the steps to the first violation.
}

// run starts with replica 1 as the leader of term 1, and its first entry in every log.
func (m *modelSearch) run() (stateCount int, violation string) {
	if m.mutant == changeIsASingleStep {
		m.configurations = slices.DeleteFunc(m.configurations, func(voters string) bool { return strings.Contains(voters, "&") })
	}
	m.seed, m.fingerprints = maphash.MakeSeed(), map[uint64]struct{}{}
	var initial modelState
	initial.terms[1] = modelTerm{entries: [maxModelIndex + 1]modelEntry{1: {term: 1}}, lastIndex: 1, commit: 1}
	for configuration, voters := range m.configurations {
		for _, digit := range strings.ReplaceAll(voters, "&", "") {
			r := &initial.replicas[digit-'1']
			r.membership, r.modelDisk = r.membership|1<<configuration, modelDisk{term: 1, last: logPosition{1, 1}}
			if outgoing, incoming, isJoint := strings.Cut(voters, "&"); isJoint && !strings.ContainsRune(incoming, digit) {
				r.outgoingOnly |= 1 << configuration
			} else if !strings.ContainsRune(outgoing, digit) {
				r.incomingOnly |= 1 << configuration
			}
		}
	}
	initial.replicas[0].role = modelLeader
	for id, r := range initial.replicas {
		if start := initial; m.movesNode && r.membership != 0 {
			start.replicas[id].isMovable, start.replicas[id].reached = true, r.last
			m.visit(&start, modelStep{"replica %d may move, and replica %d leads term 1", id, 1})
		}
	}
	if !m.movesNode {
		m.visit(&initial, modelStep{"replica %d leads term %d", 0, 1})
	}
	for len(m.queue) > 0 && m.violation == "" {
		current := m.takeNextState()
		m.trace = current.trace
		m.expand(&current.state)
	}
	return len(m.fingerprints), m.violation
}

// takeNextState searches the large cases depth first, which needs a fraction of the memory.
func (m *modelSearch) takeNextState() (next *tracedState) {
	if last := len(m.queue) - 1; *isModelLarge && m.mutant == noMutant {
		next, m.queue = m.queue[last], m.queue[:last]
	} else {
		next, m.queue[0], m.queue = m.queue[0], nil, m.queue[1:]
	}
	return next
}

func (m *modelSearch) getFinalConfiguration() uint8 { return uint8(len(m.configurations) - 1) }

func (m *modelSearch) expand(s *modelState) {
	for id := range s.replicas {
		r := &s.replicas[id]
		if r.membership == 0 || slices.Contains(s.replicas[:id], *r) {
			continue
		}
		switch r.role {
		case modelCandidate:
			m.castVotes(s, id)
			m.countVotes(s, id)
		case modelLeader:
			m.proposeEntries(s, id)
			m.applyChange(s, id)
			m.requestRejoin(s, id)
			m.confirmRejoin(s, id)
		}
		m.startCampaigns(s, id)
		m.acceptEntries(s, id)
		m.restartReplica(s, id)
		m.moveNode(s, id)
		m.switchProcess(s, id)
		m.loseDisk(s, id)
		m.endLossOfRemovedReplica(s, id)
	}
}

// visit completes step with the steps that are never delayed, and checks and queues s if it is new.
func (m *modelSearch) visit(s *modelState, step modelStep) {
	for id := range s.replicas {
		r := &s.replicas[id]
		if r.role == modelCandidate && s.campaigns[r.vote].isProbing {
			m.reportViolation(step, m.confirmVotes(s, id))
		}
		if r.role == modelLeader {
			m.commitAndAccept(s, r)
		}
	}
	s.normalize()
	fingerprint := s.computeFingerprint(m.seed)
	if _, isKnown := m.fingerprints[fingerprint]; isKnown {
		return
	}
	m.fingerprints[fingerprint] = struct{}{}
	m.queue = append(m.queue, &tracedState{*s, &modelTrace{m.trace, step}})
	m.reportViolation(step, s.findLostEntry())
	if !m.overlapsWipes && m.violation == "" {
		m.reportViolation(step, m.findDeadlock(s))
	}
	if m.checksPlans {
		m.reportViolation(step, m.findUnsafePlan(s))
	}
}

// findLostEntry requires each committed entry in the log of the leader of each later term.
// With one leader per term, no two replicas then commit different commands at one index.
func (s *modelState) findLostEntry() string {
	for term := range s.terms {
		t := &s.terms[term]
		index := t.commit
		for later := term + 1; later < len(s.terms); later++ {
			if s.terms[later].lastIndex != 0 && !s.terms[later].contains(t.getPosition(index)) {
				return fmt.Sprintf("the leader of term %d lacks index %d, which was committed in term %d", later, index, term)
			}
		}
	}
	return ""
}

// reportViolation ends the search at step, unless violation is empty.
func (m *modelSearch) reportViolation(step modelStep, violation string) {
	if violation == "" {
		return
	}
	lines := []string{violation}
	for trace := (&modelTrace{m.trace, step}); trace != nil; trace = trace.previous {
		lines = append(lines, fmt.Sprintf(trace.step.format, trace.step.id+1, trace.step.value))
	}
	slices.Reverse(lines)
	m.violation = strings.Join(lines, "\n")
}
