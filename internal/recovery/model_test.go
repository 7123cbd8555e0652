package recovery

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/slowtest"
)

var isModelLarge = flag.Bool("large-model", false, "also search the large cases of TestModel, which take 45 CPU minutes")

// modelMutant names what a search assumes in place of one rule.
type modelMutant string

const (
	noMutant modelMutant = "all rules"

	restartIsTrusted       modelMutant = "a restart is trusted"
	rejoinNeedsNoRound     modelMutant = "a rejoin needs no round"
	rejoinEndsTheRecovery  modelMutant = "a rejoin ends the recovery"
	snapshotEndsTheRebuild modelMutant = "a snapshot ends the rebuild"
	changeIsASingleStep    modelMutant = "a change has no joint configuration"

	preVoteForAReachedTermIsGranted modelMutant = "a pre-vote for a reached term is granted"
	preVoteOfAnEarlierRunCounts     modelMutant = "a pre-vote for an earlier run counts"
	voteOfAnEarlierRunCounts        modelMutant = "a vote for an earlier run counts"
	voteNeedsNoRunFromThePreVote    modelMutant = "a vote needs no run ID from the pre-vote"

	emptyVoteNeedsNoLogCheck modelMutant = "an empty vote needs no log check"
	emptyVoteAloneWins       modelMutant = "an empty vote alone wins"
	emptyVoteLeavesTheTerm   modelMutant = "an empty vote leaves the term unchanged"
	emptyVoteNeedsNoProbe    modelMutant = "an empty vote needs no probe"

	restartedVoterOfTwoNeedsNoLogCheck modelMutant = "a restarted voter of two needs no log check"

	// These two are safe, but stop a group that recovers with all rules.
	emptyReplicaIsOnlyALearner  modelMutant = "an empty replica does not vote and returns as a learner"
	emptyVoterReturnsAsALearner modelMutant = "an empty replica votes but returns as a learner"

	voteNeedsNoProbe       modelMutant = "a vote needs no probe"
	fourVotersNeedNoProbe  modelMutant = "four voters need no probe"
	probeChecksOnlyTheVote modelMutant = "a probe checks only the vote"
	probeChecksTheTrust    modelMutant = "a probe checks the vote and the trust"
)

// modelCase is a scenario that is safe with all rules, and unsafe with each of mutants.
type modelCase struct {
	configurations string
	limits         modelBudget // Campaigns, commands, restarts and losses.
	mutants        []modelMutant
}

var defaultModelCases = []modelCase{
	{"12", modelBudget{2, 1, 1, 2}, []modelMutant{emptyVoteLeavesTheTerm, emptyReplicaIsOnlyALearner, emptyVoterReturnsAsALearner}},
	{"123", modelBudget{1, 1, 2, 2}, []modelMutant{restartIsTrusted, rejoinNeedsNoRound, rejoinEndsTheRecovery}},
	{"123", modelBudget{2, 1, 0, 2}, []modelMutant{preVoteForAReachedTermIsGranted, preVoteOfAnEarlierRunCounts, voteNeedsNoRunFromThePreVote}},
	{"1234", modelBudget{1, 1, 1, 2}, []modelMutant{voteOfAnEarlierRunCounts}},
	{"1234", modelBudget{2, 0, 0, 2}, []modelMutant{fourVotersNeedNoProbe}},
	{"1234", modelBudget{2, 0, 1, 3}, []modelMutant{emptyVoteNeedsNoProbe}},
	{"12345", modelBudget{1, 1, 0, 2}, []modelMutant{voteNeedsNoProbe, probeChecksOnlyTheVote, probeChecksTheTrust}},
	{"12 12&1 1", modelBudget{1, 1, 1, 1}, []modelMutant{emptyVoteAloneWins}},
	{"12 12&123 123", modelBudget{1, 0, 0, 2}, nil},
	{"123 123&12 12", modelBudget{1, 0, 0, 2}, []modelMutant{emptyVoterReturnsAsALearner}},
	{"123 123&1234 1234", modelBudget{1, 0, 0, 1}, []modelMutant{changeIsASingleStep}},
	{"1234 1234&123 123", modelBudget{1, 0, 0, 1}, nil},
	{"12 12&123 123 123&13 13", modelBudget{1, 0, 0, 2}, []modelMutant{emptyVoteNeedsNoLogCheck, restartedVoterOfTwoNeedsNoLogCheck}},
	{"123", modelBudget{1, 0, 1, 1}, []modelMutant{emptyReplicaIsOnlyALearner}},
	{"123 123&12 12 12&123 123", modelBudget{1, 0, 0, 1}, []modelMutant{restartIsTrusted}}, // A demotion and its promotion.
}

var slowModelCases = []modelCase{
	{"12 12&123 123", modelBudget{1, 1, 0, 2}, nil},
	{"123 123&12 12", modelBudget{1, 1, 0, 2}, nil},
	{"123 123&1234 1234", modelBudget{1, 1, 0, 1}, nil},
	{"1234 1234&123 123", modelBudget{1, 1, 0, 1}, []modelMutant{fourVotersNeedNoProbe}},
}

var largeModelCases = []modelCase{
	{"123 123&12 12 12&123 123", modelBudget{1, 1, 1, 1}, nil},
	{"123 123&12 12 12&123 123", modelBudget{1, 0, 1, 2}, nil},
	{"12", modelBudget{3, 2, 2, 3}, nil},
	{"123", modelBudget{2, 2, 3, 3}, nil},
	{"123", modelBudget{3, 1, 1, 3}, nil},
	{"1234", modelBudget{3, 1, 0, 2}, nil},
	{"12345", modelBudget{2, 1, 1, 2}, nil},
	{"12 12&123 123", modelBudget{1, 1, 1, 2}, nil},
	{"12 12&123 123", modelBudget{2, 0, 1, 2}, nil},
	{"123 123&12 12", modelBudget{1, 1, 1, 2}, nil},
	{"123 123&12 12", modelBudget{2, 0, 1, 2}, nil},
	{"123&1234 1234", modelBudget{2, 0, 1, 2}, nil},
	{"123 123&1234 1234", modelBudget{1, 1, 0, 2}, nil},
	{"123 123&1234 1234", modelBudget{2, 0, 0, 2}, nil},
	{"1234 1234&123 123", modelBudget{1, 1, 0, 2}, nil},
	{"1234 1234&123 123", modelBudget{2, 0, 0, 2}, nil},
	{"1234 1234&12345 12345", modelBudget{1, 1, 0, 2}, nil},
	{"12345 12345&1234 1234", modelBudget{1, 1, 0, 2}, nil},
	{"123 123&12 12 12&124 124", modelBudget{1, 0, 1, 2}, nil},
	{"123 123&1234 1234 1234&124 124", modelBudget{1, 0, 1, 2}, nil},
}

// extendedModelCases are too large for a routine run. See journal/election-model.md.
var extendedModelCases = []modelCase{
	{"12345", modelBudget{2, 1, 1, 3}, nil},
	{"12 12&123 123", modelBudget{2, 1, 1, 2}, nil},
	{"123 123&12 12", modelBudget{2, 1, 1, 2}, nil},
	{"123 123&1234 1234", modelBudget{2, 1, 0, 2}, nil},
	{"123 123&1234 1234", modelBudget{2, 0, 1, 2}, nil},
	{"1234 1234&123 123", modelBudget{2, 1, 0, 2}, nil},
	{"1234 1234&123 123", modelBudget{2, 0, 1, 2}, nil},
	{"1234 1234&12345 12345", modelBudget{2, 0, 0, 2}, nil},
	{"1234 1234&12345 12345", modelBudget{1, 1, 1, 3}, nil},
	{"12345 12345&1234 1234", modelBudget{2, 0, 0, 2}, nil},
	{"12345 12345&1234 1234", modelBudget{1, 1, 1, 3}, nil},
	{"123 123&12 12 12&124 124", modelBudget{1, 1, 1, 2}, nil},
	{"123 123&1234 1234 1234&124 124", modelBudget{1, 1, 1, 2}, nil},
}

func TestModel(t *testing.T) {
	cases := defaultModelCases
	if *isModelLarge {
		cases = slices.Concat(cases, largeModelCases)
	}
	checkModelCases(t, cases)
}

func TestModelWithSlowCases(t *testing.T) {
	if !*isModelLarge {
		slowtest.Require(t)
	}
	checkModelCases(t, slowModelCases)
}

func TestExtendedModelBounds(t *testing.T) {
	if !*isModelLarge {
		t.Skip("requires -large-model")
	}
	checkModelCases(t, extendedModelCases)
}

// Beyond the fault model, a group may wait for a recovery, but must not continue without a committed entry.
func TestModelWithOverlappingWipes(t *testing.T) {
	for _, configurations := range []string{"12", "123"} {
		for _, mutant := range []modelMutant{noMutant, snapshotEndsTheRebuild} {
			search := modelSearch{configurations: []string{configurations}, limits: modelBudget{2, 1, 1, 2}, mutant: mutant, overlapsWipes: true}
			search.checksPlans = mutant == noMutant // The mutant must fail in an election.
			stateCount, violation := search.run()
			t.Logf("%s, %s: %d states\n%s", configurations, mutant, stateCount, violation)
			require.Equal(t, mutant == noMutant, violation == "")
		}
	}
}

func checkModelCases(t *testing.T, cases []modelCase) {
	for _, test := range cases {
		for _, mutant := range append([]modelMutant{noMutant}, test.mutants...) {
			t.Run(fmt.Sprintf("%s %v %s", test.configurations, test.limits, mutant), func(t *testing.T) {
				t.Parallel()
				search := modelSearch{configurations: strings.Fields(test.configurations), limits: test.limits, mutant: mutant}
				stateCount, violation := search.run()
				t.Logf("%d states\n%s", stateCount, violation)
				require.Equal(t, mutant == noMutant, violation == "")
				expectsDeadlock := mutant == emptyReplicaIsOnlyALearner || mutant == emptyVoterReturnsAsALearner
				require.Equal(t, expectsDeadlock, strings.HasSuffix(violation, deadlockViolation))
			})
		}
	}
}
