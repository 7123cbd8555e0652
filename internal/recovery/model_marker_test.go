package recovery

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const electionIgnoresTheMarker modelMutant = "an election ignores the restart marker"

// isMarkerAhead reports whether the restart marker of r proves disk stale.
func (r *modelReplica) isMarkerAhead(disk modelDisk) bool {
	return disk.last.isBehind(r.last) || !disk.isEmpty && MakeBallot(uint64(disk.term), disk.vote != 0) < MakeBallot(uint64(r.term), r.vote != 0)
}

// Any number of disks may be wiped or fall behind their markers. The group may then stop, but loses no committed entry.
func TestModelWithOverlappingStaleDisks(t *testing.T) {
	for configurations, limits := range map[string]modelBudget{"12": {2, 1, 1, 2}, "123": {1, 2, 1, 3}} {
		for _, mutant := range []modelMutant{noMutant, electionIgnoresTheMarker} {
			t.Run(fmt.Sprint(configurations, " ", mutant), func(t *testing.T) {
				t.Parallel()
				search := modelSearch{configurations: []string{configurations}, limits: limits, mutant: mutant, overlapsWipes: true, hasMarkers: true}
				stateCount, violation := search.run()
				t.Logf("%d states\n%s", stateCount, violation)
				require.Equal(t, mutant == noMutant, violation == "")
			})
		}
	}
}

// Two lost disks elect no second leader of a term. See journal/bug-marker-forgets-a-stale-disk.md.
func TestModelWithOverlappingStaleDisksAndTwoCampaigns(t *testing.T) {
	t.Parallel()
	search := modelSearch{configurations: []string{"123"}, limits: modelBudget{2, 1, 1, 2}, mutant: noMutant, overlapsWipes: true, hasMarkers: true}
	stateCount, violation := search.run()
	t.Logf("%d states", stateCount)
	require.Empty(t, violation)
}

// Within the fault model, no marker makes a group wait for an operator.
func TestModelWithMarkers(t *testing.T) {
	for _, test := range []modelCase{
		{"12", modelBudget{2, 1, 1, 2}, nil},
		{"123", modelBudget{1, 1, 2, 2}, nil},
		{"12345", modelBudget{1, 1, 0, 2}, nil},
		{"12 12&123 123", modelBudget{1, 0, 0, 2}, nil},
		{"123 123&12 12", modelBudget{1, 0, 0, 2}, nil},
	} {
		t.Run(fmt.Sprint(test.configurations, " ", test.limits), func(t *testing.T) {
			t.Parallel()
			search := modelSearch{configurations: strings.Fields(test.configurations), limits: test.limits, mutant: noMutant, hasMarkers: true}
			_, violation := search.run()
			require.Empty(t, violation)
		})
	}
}
