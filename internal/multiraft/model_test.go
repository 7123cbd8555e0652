package multiraft

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var isModelLarge = flag.Bool("large-model", false, "also search the large cases of TestModel, which take 18 minutes and 16 GiB with -parallel 4")

// modelMutant names what a search assumes in place of one rule.
type modelMutant string

const (
	noMutant modelMutant = "all rules"

	restartIsTrusted                modelMutant = "a restart is trusted"
	admissionNeedsNoRound           modelMutant = "an admission needs no round"
	admissionEndsTheRecovery        modelMutant = "an admission ends the recovery"
	commandFollowsAnUnappliedChange modelMutant = "a command follows an unapplied change"

	preVoteForAReachedTermIsGranted modelMutant = "a pre-vote for a reached term is granted"
	preVoteOfAnEarlierRunCounts     modelMutant = "a pre-vote for an earlier run counts"
	voteOfAnEarlierRunCounts        modelMutant = "a vote for an earlier run counts"
	voteNeedsNoNonceFromThePreVote  modelMutant = "a vote needs no nonce from the pre-vote"
	nextConfigurationIsIgnored      modelMutant = "the next configuration is ignored"
	learnerVotesInALedTerm          modelMutant = "a learner votes in a term that has a leader"

	abstentionNeedsNoWitness modelMutant = "an abstention needs no witness"
	abstentionAloneWins      modelMutant = "an abstention alone wins"
	abstentionLeavesTheTerm  modelMutant = "an abstention leaves the term unchanged"
	abstentionNeedsNoProof   modelMutant = "an abstention needs no proof"

	voteNeedsNoProof       modelMutant = "a vote needs no proof"
	fourVotersNeedNoProofs modelMutant = "four voters need no proofs"
	proofNamesOnlyTheVote  modelMutant = "a proof names only the vote"
	proofNamesTheNonce     modelMutant = "a proof names the nonce"
)

// modelCase is a scenario that is safe with all rules, and unsafe with each of mutants.
type modelCase struct {
	configurations string
	limits         modelBudget // Campaigns, commands, restarts and losses.
	mutants        []modelMutant
}

var defaultModelCases = []modelCase{
	{"12", modelBudget{2, 1, 1, 2}, []modelMutant{abstentionLeavesTheTerm}},
	{"123", modelBudget{1, 1, 2, 2}, []modelMutant{restartIsTrusted, admissionNeedsNoRound, admissionEndsTheRecovery}},
	{"123", modelBudget{2, 1, 0, 2}, []modelMutant{preVoteForAReachedTermIsGranted, preVoteOfAnEarlierRunCounts, voteNeedsNoNonceFromThePreVote}},
	{"1234", modelBudget{1, 1, 1, 2}, []modelMutant{voteOfAnEarlierRunCounts}},
	{"1234", modelBudget{2, 0, 0, 2}, []modelMutant{fourVotersNeedNoProofs}},
	{"12345", modelBudget{1, 1, 0, 2}, []modelMutant{voteNeedsNoProof, proofNamesOnlyTheVote, proofNamesTheNonce}},
	{"12 1", modelBudget{1, 1, 1, 1}, []modelMutant{abstentionAloneWins}},
	{"12 123", modelBudget{1, 1, 0, 2}, nil},
	{"123 12", modelBudget{1, 1, 0, 2}, nil},
	{"123 1234", modelBudget{1, 1, 0, 1}, []modelMutant{commandFollowsAnUnappliedChange, nextConfigurationIsIgnored}},
	{"1234 123", modelBudget{1, 1, 0, 1}, []modelMutant{fourVotersNeedNoProofs}},
	{"12 123 13", modelBudget{1, 0, 0, 2}, []modelMutant{abstentionNeedsNoWitness}},
}

var largeModelCases = []modelCase{
	{"123 1234", modelBudget{2, 1, 0, 2}, []modelMutant{learnerVotesInALedTerm}},
	{"1234 123", modelBudget{2, 1, 0, 2}, nil},
	{"1234 12345", modelBudget{2, 0, 0, 2}, nil},
	{"12345 1234", modelBudget{2, 0, 0, 2}, nil},
	{"123 1234", modelBudget{2, 0, 1, 2}, []modelMutant{abstentionNeedsNoProof}},
	{"1234 123", modelBudget{2, 0, 1, 2}, nil},
	{"123 12", modelBudget{2, 1, 1, 2}, nil},
	{"12 123", modelBudget{2, 1, 1, 2}, nil},
	{"1234 12345", modelBudget{1, 1, 1, 3}, nil},
	{"12345 1234", modelBudget{1, 1, 1, 3}, nil},
	{"123 1234 124", modelBudget{1, 1, 1, 2}, nil},
	{"123 12 124", modelBudget{1, 1, 1, 2}, nil},
	{"12345", modelBudget{2, 1, 1, 3}, nil},
	{"1234", modelBudget{3, 1, 0, 2}, nil},
	{"123", modelBudget{3, 1, 1, 3}, nil},
	{"123", modelBudget{2, 2, 3, 3}, nil},
	{"12", modelBudget{3, 2, 2, 3}, nil},
}

func TestModel(t *testing.T) {
	cases := defaultModelCases
	if *isModelLarge {
		cases = slices.Concat(cases, largeModelCases)
	}
	for _, test := range cases {
		for _, mutant := range append([]modelMutant{noMutant}, test.mutants...) {
			t.Run(fmt.Sprintf("%s %v %s", test.configurations, test.limits, mutant), func(t *testing.T) {
				t.Parallel()
				stateCount, violation := searchModel(strings.Fields(test.configurations), test.limits, mutant)
				t.Logf("%d states\n%s", stateCount, violation)
				require.Equal(t, mutant == noMutant, violation == "")
			})
		}
	}
}
