package clusterstatus

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

// `recover` has removed the third member of shard 1 from the map.
func TestStatusNamesAMissingReplicaThatFitsNoDisk(t *testing.T) {
	const gibibyte = 1 << 30
	clusterMap, reports := newHealthyCluster()
	clusterMap.Groups[1].NodeIds = []uint32{1, 2}
	for _, report := range reports {
		report.Replicas[1].Status.VoterNodeIds = []uint32{1, 2}
		report.Disk = &wire.DiskSpace{DataBytes: 100 * gibibyte, FreeBytes: 20 * gibibyte, ReserveBytes: 16 * gibibyte}
	}
	problems := fmt.Sprint(Assemble(clusterMap, reports).Problems)
	require.Contains(t, problems, "shard 1: for lack of disk space, no live node can take another replica")
	require.NotContains(t, problems, "yet to be added")

	reports[2].Disk.FreeBytes = 100 * gibibyte
	require.Equal(t, "shard 1: more replicas have yet to be added", Assemble(clusterMap, reports).Problems[0].Description)
}
