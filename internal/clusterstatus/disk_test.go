package clusterstatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestLowDiskIsReportedBeforeItIsFull(t *testing.T) {
	clusterMap, reports := newHealthyCluster()
	reports[0].Disk = &wire.DiskSpace{FreeBytes: 4 << 30, ReserveBytes: 1 << 30}
	reports[1].Disk = &wire.DiskSpace{FreeBytes: 3 << 29, ReserveBytes: 1 << 30}
	status := Assemble(clusterMap, reports)
	require.True(t, status.Ready)
	require.Len(t, status.Problems, 1)
	require.Equal(t, "node 2 at b:1 has 1.5 GiB of free disk space and a reserve of 1.0 GiB; below the reserve, its shards will refuse transactions that add data",
		status.Problems[0].Description)
}

func TestNodeWithFullDiskIsNoTargetOfMoves(t *testing.T) {
	clusterMap, reports := newHealthyCluster()
	clusterMap.Nodes = append(clusterMap.Nodes, &wire.Node{Id: 4, Address: "d:1"})
	disk := &wire.DiskSpace{FreeBytes: 4 << 30, ReserveBytes: 1 << 30}
	reports = append(reports, &wire.NodeReport{NodeId: 4, Disk: disk})
	require.False(t, Assemble(clusterMap, reports).Ready, "replicas have yet to move to the new node")
	disk.FreeBytes = 1 << 29
	require.True(t, Assemble(clusterMap, reports).Ready)
}
