package recovery

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const unsyncedVoteCountsAsDurable modelMutant = "an unsynced vote counts like a durable one"

// modelDurableVote is what the disk has in place of an unsynced vote.
type modelDurableVote struct {
	term, vote uint8
	fence      logPosition
}

// castUnsyncedVote takes the state after a durable vote of the replica id, which was previous before it.
func (m *modelSearch) castUnsyncedVote(s modelState, id int, previous modelReplica) {
	r := &s.replicas[id]
	campaign, isRepeated := s.campaigns[r.vote], previous.term == r.term && previous.vote == r.vote
	if !m.hasUnsyncedVotes || r.isEmpty || isRepeated {
		return
	}
	// The voter does not know the candidate's configuration, but only three voters count the vote.
	if r.grants[r.vote] = previous.grants[r.vote]; !campaign.isProbing && len(m.configurations[campaign.applied]) == 3 {
		r.grants[r.vote] = modelGrant{kind: staleGrant}
		if m.mutant == unsyncedVoteCountsAsDurable {
			r.grants[r.vote].kind = m.decideGrant(&s, previous, campaign)
		}
	}
	r.durable = cmp.Or(previous.durable, modelDurableVote{previous.term, previous.vote, previous.fence})
	m.visit(&s, modelStep{"replica %d votes in term %d without a sync", id, campaign.term})
}

// forgetUnsyncedVote restarts the replica id with its durable term and vote. That is no loss in the fault model.
func (m *modelSearch) forgetUnsyncedVote(s *modelState, id int) {
	if r := &s.replicas[id]; r.durable.term != 0 && s.used.restarts < m.limits.restarts {
		disk := r.modelDisk
		disk.term, disk.vote, disk.fence = r.durable.term, r.durable.vote, r.durable.fence
		next := m.restart(*s, id, disk)
		next.used.restarts++
		m.visit(&next, modelStep{"replica %d restarts in term %d, without its vote", id, disk.term})
	}
}

func TestModelWithUnsyncedVotes(t *testing.T) {
	for _, test := range []modelCase{
		{"123", modelBudget{2, 0, 1, 2}, []modelMutant{unsyncedVoteCountsAsDurable}},
		{"123 123&12 12", modelBudget{1, 0, 1, 1}, nil},
		{"12 12&123 123", modelBudget{1, 0, 1, 1}, nil},
	} {
		for _, mutant := range append(test.mutants, noMutant) {
			t.Run(fmt.Sprint(test.configurations, " ", test.limits, " ", mutant), func(t *testing.T) {
				t.Parallel()
				search := modelSearch{configurations: strings.Fields(test.configurations), limits: test.limits, mutant: mutant, hasUnsyncedVotes: true}
				stateCount, violation := search.run()
				t.Logf("%d states\n%s", stateCount, violation)
				require.Equal(t, mutant == noMutant, violation == "")
			})
		}
	}
}
