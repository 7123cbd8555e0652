package clusterstatus

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/wire"
)

// Node 1 leads the metadata group, and the added node 4 has no replica.
func TestMoveBesideAFullNodeIsPendingOnlyUnderAnUpgradedLeader(t *testing.T) {
	const pendingMove, upgradeAction = "replicas have yet to be moved", "upgrade node 1"
	clusterMap, reports := newHealthyCluster()
	clusterMap.ClusterVersion = clusterversion.Base
	clusterMap.Nodes = append(clusterMap.Nodes, &wire.Node{Id: 4, Address: "d:1", State: wire.NodeState_ACTIVE})
	reports = append(reports, &wire.NodeReport{NodeId: 4})
	reports[0].Version = &wire.NodeVersion{Oldest: clusterversion.Base, Latest: clusterversion.Base}
	require.Contains(t, fmt.Sprint(Assemble(clusterMap, reports).Problems), pendingMove, "no disk is full")

	reports[1].Disk = &wire.DiskSpace{FreeBytes: 50 << 20, ReserveBytes: 64 << 20}
	status := Assemble(clusterMap, reports)
	require.True(t, status.Ready)
	require.NotContains(t, fmt.Sprint(status.Problems), pendingMove)
	require.Contains(t, fmt.Sprint(status.Problems), upgradeAction)

	reports[0].Version.Latest = clusterversion.Version5
	status = Assemble(clusterMap, reports)
	require.False(t, status.Ready)
	require.Contains(t, fmt.Sprint(status.Problems), pendingMove)
	require.NotContains(t, fmt.Sprint(status.Problems), upgradeAction)
}
