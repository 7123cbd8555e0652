package recovery

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/wire"
)

// `primakv recover` freezes the survivors, and no message of the old generation reaches the new one, which is a new group
// with one committed log. The model therefore needs no step for it: it runs the real planner in every state, for every
// set of survivors. A plan gets only what the nodes know, and the confirmations of an operator who knows which disks were restored.

const (
	planCountsAStaleDisk      modelMutant = "a plan counts a disk without evidence against it"
	planIgnoresPendingChanges modelMutant = "a plan checks only the committed configuration"
	planChecksIncomingVoters  modelMutant = "a plan checks the incoming voters of a joint configuration"
)

func (m *modelSearch) findUnsafePlan(s *modelState) string {
	for survivors := 1; survivors < 1<<maxModelReplicas; survivors++ {
		for _, knowsCommits := range []bool{false, true} {
			var logs []generation.Replica
			usable := 0
			for id := range s.replicas {
				if r := &s.replicas[id]; survivors>>id&1 != 0 && r.membership != 0 && !r.isEmpty {
					logs, usable = append(logs, m.describeLog(s, id, knowsCommits)), usable|1<<id
				}
			}
			if usable != survivors {
				break
			}
			if violation := s.checkPlan(logs); violation != "" {
				return fmt.Sprintf("with the survivors %05b, %s", survivors, violation)
			}
			for index := range logs {
				logs[index].IsCurrent = !s.replicas[logs[index].ReplicaId-1].isOnCopy
			}
			if violation := s.checkPlan(logs); violation != "" {
				return fmt.Sprintf("with the survivors %05b and the operator's confirmations, %s", survivors, violation)
			}
		}
	}
	return ""
}

func (s *modelState) checkPlan(logs []generation.Replica) string {
	plan := generation.PlanGroup(logs)
	last := s.replicas[plan.Restart.SourceReplicaId-1].last
	isKept := func(entry logPosition) bool {
		return entry.index <= last.index && s.getPrefix(last, entry.index) == entry
	}
	for term := range s.terms {
		if t := &s.terms[term]; plan.IsLossless && t.lastIndex != 0 && !isKept(t.getPosition(t.commit)) {
			return fmt.Sprintf("a lossless plan discards index %d, which was committed in term %d", t.commit, term)
		}
	}
	if slices.ContainsFunc(logs, func(log generation.Replica) bool {
		return !isKept(logPosition{uint8(log.Committed.Term), uint8(log.Committed.Index)})
	}) {
		return "the plan discards an entry that a survivor knows to be committed"
	}
	return ""
}

// describeLog restates the function of package multiraft, with the lowest or the highest commit index that the replica id may have.
func (m *modelSearch) describeLog(s *modelState, id int, knowsCommits bool) generation.Replica {
	r := &s.replicas[id]
	encode := func(p logPosition) *wire.LogPosition {
		return &wire.LogPosition{Term: uint64(p.term), Index: uint64(p.index)}
	}
	log := &wire.ReplicaLog{ReplicaId: uint64(id + 1), Last: encode(r.last), HasLostState: r.isRebuilding()}
	committed := s.getCommitted(r.last)
	for index := uint8(1); index <= r.last.index; index++ {
		entry := s.getPrefix(r.last, index)
		if entry.term != s.getPrefix(r.last, index-1).term {
			log.TermStarts = append(log.TermStarts, encode(entry))
		}
		if index > committed.index && (index == 1 || knowsCommits && s.isCommitted(entry)) {
			committed = entry
		}
	}
	log.Committed = encode(committed)
	first, last := s.getEntry(committed).configuration, s.getEntry(r.last).configuration
	if m.mutant == planIgnoresPendingChanges {
		last = first
	}
	for _, configuration := range m.configurations[first : last+1] {
		digits, incoming, isJoint := strings.Cut(configuration, "&")
		if isJoint && m.mutant == planChecksIncomingVoters {
			digits = incoming
		}
		voters := new(wire.VoterSet)
		for _, digit := range digits {
			voters.ReplicaIds = append(voters.ReplicaIds, uint64(digit-'0'))
		}
		log.VoterSets = append(log.VoterSets, voters)
	}
	return generation.Replica{ReplicaLog: log, IsCurrent: !r.isRecovering || m.mutant == planCountsAStaleDisk}
}

func TestModelWithRecover(t *testing.T) {
	for _, test := range []modelCase{
		{"123", modelBudget{2, 1, 0, 1}, []modelMutant{planCountsAStaleDisk, snapshotEndsTheRebuild}},
		{"12345", modelBudget{1, 1, 0, 0}, nil},
		{"12 12&123 123", modelBudget{1, 1, 0, 0}, []modelMutant{planIgnoresPendingChanges}},
		{"123 123&12 12", modelBudget{1, 1, 0, 0}, []modelMutant{planChecksIncomingVoters}},
		{"123 123&1234 1234", modelBudget{0, 1, 0, 1}, nil},
	} {
		for _, mutant := range append([]modelMutant{noMutant}, test.mutants...) {
			t.Run(fmt.Sprintf("%s %v %s", test.configurations, test.limits, mutant), func(t *testing.T) {
				t.Parallel()
				search := modelSearch{configurations: strings.Fields(test.configurations), limits: test.limits, mutant: mutant, checksPlans: true}
				stateCount, violation := search.run()
				t.Logf("%d states\n%s", stateCount, violation)
				require.Equal(t, mutant == noMutant, violation == "")
			})
		}
	}
}
