package recovery

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/slowtest"
)

// In a search with modelSearch.movesNode, one node may restart on another host and leave its former process running. One of the
// two processes is in modelState.replicas and takes steps, and exchanging them interleaves their steps. The model has only the
// fence of that node, since that of a node with one process can only withdraw trust.

const (
	rejoinRaisesNoFence              modelMutant = "a rejoin raises no fence"
	electionRaisesNoFence            modelMutant = "a recovery quorum raises no fence"
	recoveringCandidateRaisesNoFence modelMutant = "a recovering candidate raises no fence"
	appendPrecedesTheFence           modelMutant = "a pending fence withholds no append"
	voteOmitsTheFence                modelMutant = "a vote omits the fence"
	voteIsRepeatedForAnotherRun      modelMutant = "a vote is repeated for another run"
	unfencedVoteCounts               modelMutant = "a recovery quorum counts a vote that its fence omits"
)

// modelSuspendedProcess is the process of the movable node that takes no steps at present.
type modelSuspendedProcess struct {
	modelProcess
	exists       bool
	hasRestarted [maxModelCampaigns + 1]bool // Its value of that field of each modelGrant.
}

// raiseOwnFence restates State.setNodeFences for a process of the movable node.
func (p *modelProcess) raiseOwnFence(fence logPosition) {
	if !p.fence.isBehind(fence) {
		return
	}
	if p.fence = fence; p.reached.isBehind(fence) {
		p.isRecovering, p.targetIndexes = true, [maxModelTerm + 1]uint8{}
		if p.role == modelLeader {
			p.role = modelFollower
		}
	}
}

func (r *modelReplica) raiseFence(fence logPosition) {
	if r.isMovable {
		r.raiseOwnFence(fence)
	} else if r.fence.isBehind(fence) {
		r.fence = fence
	}
}

// findMovable returns nil unless the search moves a node.
func (s *modelState) findMovable() *modelReplica {
	for id := range s.replicas {
		if s.replicas[id].isMovable {
			return &s.replicas[id]
		}
	}
	return nil
}

// receiveFence lets the replica id merge the fence of a message. A candidate then distrusts an earlier vote of the movable node. See isSenderTrusted.
func (s *modelState) receiveFence(id int, fence logPosition) {
	r := &s.replicas[id]
	if r.role == modelCandidate && r.fence.isBehind(fence) {
		grant := &s.findMovable().grants[r.vote]
		grant.kind, grant.confirmed = grant.kind.distrust(), grant.confirmed.distrust()
	}
	r.raiseFence(fence)
}

func (k grantKind) distrust() grantKind {
	if k == trustedGrant {
		return recoveringGrant
	}
	return k
}

// suspendProcess returns the process of r, which ends a campaign: the model counts votes as early as it can.
func (r *modelReplica) suspendProcess() modelSuspendedProcess {
	suspended := modelSuspendedProcess{modelProcess: r.modelProcess, exists: true}
	if suspended.role == modelCandidate {
		suspended.role = modelFollower
	}
	for number, grant := range r.grants {
		suspended.hasRestarted[number] = grant.hasRestarted
	}
	return suspended
}

// moveNode starts a second process of the replica id on a copy of its disk.
func (m *modelSearch) moveNode(s *modelState, id int) {
	if r := &s.replicas[id]; r.isMovable && s.used.restarts < m.limits.restarts {
		next := m.restart(*s, id, r.modelDisk)
		next.used.restarts++
		next.suspended = r.suspendProcess()
		m.visit(&next, modelStep{"replica %d moves with last index %d", id, r.last.index})
	}
}

// switchProcess continues the other process of the replica id. Its disk may be stale, so that starts a loss.
func (m *modelSearch) switchProcess(s *modelState, id int) {
	if r := &s.replicas[id]; !r.isMovable || !s.suspended.exists || !r.isLost && !m.mayLoseDisk(s, id) {
		return
	}
	next := *s
	r := &next.replicas[id]
	if !r.isLost {
		next.used.losses++
	}
	next.suspended = r.suspendProcess()
	r.modelProcess, r.isLost = s.suspended.modelProcess, true
	for number := range r.grants {
		r.grants[number].hasRestarted = s.suspended.hasRestarted[number]
	}
	m.visit(&next, modelStep{"replica %d continues its other process with last index %d", id, r.last.index})
}

// listCampaignFences returns the fences that the vote requests of the replica id may carry in term. Pre-votes may be
// arbitrarily old, so they may or may not have raised the fence, whatever the present trust.
func (m *modelSearch) listCampaignFences(s *modelState, id int, term uint8) []logPosition {
	r, raised := &s.replicas[id], logPosition{term: term}
	if !m.movesNode || !r.fence.isBehind(raised) || m.mutant == electionRaisesNoFence || r.isMovable && m.mutant == recoveringCandidateRaisesNoFence {
		return []logPosition{r.fence}
	}
	return []logPosition{r.fence, raised}
}

// isCountedWithFence reports whether the grant of the movable node counts in campaign. See State.isWon.
func (m *modelSearch) isCountedWithFence(kind grantKind, campaign modelCampaign, isCandidate bool) bool {
	return kind == trustedGrant || !campaign.fence.isBehind(logPosition{term: campaign.term}) || m.mutant == unfencedVoteCounts ||
		m.mutant == electionRaisesNoFence || m.mutant == recoveringCandidateRaisesNoFence && isCandidate
}

// acceptsElector reports whether the leader of term, which has fence, accepts a vote of the movable node as its rejoin.
func (m *modelSearch) acceptsElector(fence logPosition, term uint8) bool {
	return fence == logPosition{term: term} || fence.term < term && (m.mutant == electionRaisesNoFence || m.mutant == unfencedVoteCounts)
}

// requestRejoin lets the leader leaderID append the entry for the fence of a rejoin. It has one request per member.
func (m *modelSearch) requestRejoin(s *modelState, leaderID int) {
	term, movable := s.replicas[leaderID].term, s.findMovable()
	t := &s.terms[term]
	if movable == nil || !m.mayRejoin(movable, term, t) || movable.pendingFence.term >= term || s.fenceEntryCount >= m.limits.restarts+m.limits.losses {
		return
	}
	next := *s
	next.fenceEntryCount++
	next.appendEntry(leaderID, t.entries[t.lastIndex].configuration)
	fence := next.replicas[leaderID].last
	if next.findMovable().pendingFence = fence; next.suspended.pendingFence.term == term {
		next.suspended.pendingFence = logPosition{}
	}
	if m.mutant != appendPrecedesTheFence && m.mutant != rejoinRaisesNoFence {
		next.terms[term].entries[fence.index].withheldUntil = fence
	}
	m.visit(&next, modelStep{"replica %d appends a fence entry at index %d", leaderID, fence.index})
}

// confirmRejoin lets the leader leaderID raise a pending fence, and accept the process that has requested it. The
// fence reaches only a minimal quorum. As on a damaged leader, it does not wait for the commit of its entry.
func (m *modelSearch) confirmRejoin(s *modelState, leaderID int) {
	leader, movable := &s.replicas[leaderID], s.findMovable()
	if movable == nil || leader.isMovable || movable.pendingFence.term != leader.term && s.suspended.pendingFence.term != leader.term {
		return
	}
	var quorums []uint8
	for recipients := range uint8(1 << maxModelReplicas) {
		if recipients>>leaderID&1 == 0 || slices.ContainsFunc(quorums, func(quorum uint8) bool { return recipients&quorum == quorum }) {
			continue
		}
		next := *s
		requester := &next.findMovable().modelProcess
		if requester.pendingFence.term != leader.term {
			requester = &next.suspended.modelProcess
		}
		if m.mutant != rejoinRaisesNoFence {
			next.receiveFence(leaderID, requester.pendingFence)
		}
		fence, t := next.replicas[leaderID].fence, &s.terms[leader.term]
		for id := range next.replicas {
			if recipients>>id&1 != 0 {
				next.receiveFence(id, fence)
			}
		}
		if !next.hasMajority(t.configuration, func(id int) bool { return recipients>>id&1 != 0 && next.replicas[id].mayFollow(leader.term) }) {
			continue
		}
		quorums, requester.pendingFence = append(quorums, recipients), logPosition{}
		if fence.term <= leader.term { // See RaisePendingFence.
			requester.receiveRejoinResponse(leader.term, t.lastIndex, fence)
		}
		m.visit(&next, modelStep{"replica %d accepts a rejoin in term %d", leaderID, leader.term})
	}
}

// receiveRejoinResponse restates State.HandleRejoinResponse for a process of the movable node.
func (p *modelProcess) receiveRejoinResponse(term, targetIndex uint8, fence logPosition) {
	if p.raiseOwnFence(fence); p.isRecovering && p.fence == fence {
		p.targetIndexes[term] = targetIndex
	}
}

// getAppendFence returns the lowest fence in a message to r with the entry at index.
func (t *modelTerm) getAppendFence(r *modelReplica, index uint8) logPosition {
	fence := t.entries[index].fence
	for _, entry := range t.entries[:index+1] {
		if r.isMovable && fence.isBehind(entry.withheldUntil) {
			fence = entry.withheldUntil
		}
	}
	return fence
}

func checkFenceCases(t *testing.T, cases []modelCase) {
	for _, test := range cases {
		for _, mutant := range append([]modelMutant{noMutant}, test.mutants...) {
			t.Run(fmt.Sprintf("%s %v %s", test.configurations, test.limits, mutant), func(t *testing.T) {
				t.Parallel()
				search := modelSearch{configurations: strings.Fields(test.configurations), limits: test.limits, mutant: mutant, movesNode: true}
				stateCount, violation := search.run()
				t.Logf("%d states\n%s", stateCount, violation)
				require.Equal(t, mutant == noMutant, violation == "")
				require.NotContains(t, violation, deadlockViolation)
			})
		}
	}
}

func TestModelWithAFormerProcess(t *testing.T) {
	cases := []modelCase{
		{"12", modelBudget{2, 1, 1, 1}, nil},
		{"123", modelBudget{1, 0, 1, 1}, []modelMutant{rejoinRaisesNoFence, voteOmitsTheFence, appendPrecedesTheFence, voteIsRepeatedForAnotherRun}},
		{"1234", modelBudget{1, 0, 1, 1}, nil},
	}
	if *isModelLarge {
		cases = append(cases, modelCase{"123", modelBudget{1, 1, 1, 2}, nil}, modelCase{"12 12&123 123", modelBudget{1, 0, 1, 1}, nil})
	}
	checkFenceCases(t, cases)
}

func TestModelWithAFormerProcessAndTwoCampaigns(t *testing.T) {
	slowtest.Require(t)
	checkFenceCases(t, []modelCase{{"123", modelBudget{2, 0, 1, 1}, []modelMutant{electionRaisesNoFence, recoveringCandidateRaisesNoFence, unfencedVoteCounts}}})
}

func TestModelOfFiveVotersWithAReturnToAFormerHost(t *testing.T) {
	slowtest.Require(t)
	checkFenceCases(t, []modelCase{{"12345", modelBudget{1, 0, 1, 1}, []modelMutant{rejoinRaisesNoFence}}})
}
