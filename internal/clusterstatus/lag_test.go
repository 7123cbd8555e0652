package clusterstatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestGroupWithALaggingFollowerIsNotReady(t *testing.T) {
	clusterMap, reports := newHealthyCluster()
	reports[0].Replicas[2].Status.LaggingNodeIds = []uint32{3}
	reports[2].Replicas[5].Status.IsLagging = true
	status := Assemble(clusterMap, reports)
	require.False(t, status.Ready)
	require.Len(t, status.Problems, 1)
	require.Equal(t, "shards 2, 5: the replicas on c:1 are catching up", status.Problems[0].Description)
}

func TestStatusNamesASnapshotThatDoesNotFit(t *testing.T) {
	const gibibyte = 1 << 30
	clusterMap, reports := newHealthyCluster()
	leader := reports[0].Replicas[2]
	leader.StoredBytes, leader.Status.LaggingNodeIds = 100*gibibyte, []uint32{3}
	reports[2].Disk = &wire.DiskSpace{FreeBytes: 50 * gibibyte, ReserveBytes: 16 * gibibyte}
	getProblem := func() *wire.Problem {
		problems := Assemble(clusterMap, reports).Problems
		require.Len(t, problems, 1)
		return problems[0]
	}
	const catchingUp = "shard 2: the replicas on c:1 are catching up"
	require.Equal(t, catchingUp, getProblem().Description, "the log, or a snapshot in progress, needs less space")

	leader.Status.StalledVoterNodeIds = []uint32{3}
	require.Equal(t, "shard 2: the replicas on c:1 make no progress, and lack the disk space for a snapshot beside their old data", getProblem().Description)
	require.Contains(t, getProblem().Action, "more disk space")

	reports[2].Disk.FreeBytes = 101 * gibibyte
	require.Equal(t, catchingUp, getProblem().Description)
}
