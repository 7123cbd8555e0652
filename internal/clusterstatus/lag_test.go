package clusterstatus

import (
	"testing"

	"github.com/stretchr/testify/require"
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
