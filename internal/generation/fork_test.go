package generation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

// newChecksummedLog describes a log of term 1 whose entries from index 1 have checksums.
func newChecksummedLog(replicaID uint64, commitIndex int, checksums ...uint32) Replica {
	replica := newLog(replicaID, commitIndex, slices.Repeat([]uint64{1}, len(checksums))...)
	replica.LastChecksums = &wire.EntryChecksums{Term: 1, FirstIndex: 1, Values: checksums}
	replica.IsAuthor = replicaID == 1
	return replica
}

func TestForkIsNeitherSourceNorIntact(t *testing.T) {
	replicas := []Replica{newChecksummedLog(1, 1, 10, 21, 31), newChecksummedLog(2, 1, 10, 20), newChecksummedLog(3, 1, 10)}
	plan := PlanGroup(replicas)
	require.True(t, plan.IsLossless)
	require.EqualValues(t, 2, plan.Restart.SourceReplicaId)
	require.Equal(t, []uint64{1, 2, 3}, plan.Restart.Voters)
	require.Equal(t, []uint32{1}, plan.RolledBackNodeIDs)

	plan = PlanGroup(replicas[:2])
	require.False(t, plan.IsLossless, "replicas 1 and 3 may have committed an entry before the restore")
	require.EqualValues(t, 2, plan.Restart.SourceReplicaId)
}

func TestForkThatAnotherReplicaHasAcknowledgedIsALoss(t *testing.T) {
	for commitIndex := 1; commitIndex <= 2; commitIndex++ {
		plan := PlanGroup([]Replica{
			newChecksummedLog(1, commitIndex, 10, 21, 31), newChecksummedLog(2, 2, 10, 20), newChecksummedLog(3, 1, 10, 21, 31),
		})
		require.False(t, plan.IsLossless)
		require.Equal(t, []uint64{1, 3}, plan.Restart.Voters, "replica 2 has applied another entry")
	}
}

// A node of cluster version 5 describes no content, so only its trust can speak against its log.
func TestLogWithoutChecksumsContradictsNoOther(t *testing.T) {
	for oldIndex := range 2 {
		replicas := []Replica{newChecksummedLog(1, 1, 10, 20, 30), newChecksummedLog(2, 1, 10, 20)}
		replicas[oldIndex].LastChecksums, replicas[oldIndex].IsAuthor = nil, false
		plan := PlanGroup(replicas)
		require.True(t, plan.IsLossless)
		require.EqualValues(t, 1, plan.Restart.SourceReplicaId)

		replicas[0].IsCurrent = false
		require.False(t, PlanGroup(replicas).IsLossless)
	}
}
