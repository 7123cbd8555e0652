package generation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

// In each inspection, replica 2 answers last, after all members have passed the entry that replica 1 has described as its last.
func TestSecondInspectionComparesLogsWithEarlierPositions(t *testing.T) {
	first, second := []Replica{newLog(1, 1, 1), newLog(2, 2, 1, 1)}, []Replica{newLog(1, 3, 1, 1, 1), newLog(2, 4, 1, 1, 1, 1)}
	for _, replicas := range [][]Replica{first, second} {
		replicas[1].Replicated = replicas[1].Last
		require.False(t, PlanGroup(replicas).IsLossless)
	}
	copyPositions([]*wire.ReplicaLog{second[0].ReplicaLog, second[1].ReplicaLog}, []*wire.ReplicaLog{first[0].ReplicaLog, first[1].ReplicaLog})
	require.True(t, PlanGroup(second).IsLossless)

	second[0] = first[0]
	require.False(t, PlanGroup(second).IsLossless, "a log that stays behind is stale")
}
