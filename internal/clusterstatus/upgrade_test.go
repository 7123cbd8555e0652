package clusterstatus

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/wire"
)

func TestNodeOfAnotherVersionIsNeitherDownNorLost(t *testing.T) {
	clusterMap := &wire.ClusterMap{Groups: []*wire.Placement{{NodeIds: []uint32{1, 2, 3}}, {NodeIds: []uint32{1, 2, 4}}}}
	for id := uint32(1); id <= 4; id++ {
		clusterMap.Nodes = append(clusterMap.Nodes, &wire.Node{Id: id, Address: fmt.Sprintf("host%d:7400", id)})
	}
	restarted := &wire.NodeReport{NodeId: 1}
	for group, assigned := range clusterMap.Groups {
		restarted.Replicas = append(restarted.Replicas, &wire.ReplicaReport{Status: &wire.ReplicaStatus{
			Group: uint32(group), ReplicaId: 1, Recovering: true, LastIndex: 9, VoterNodeIds: assigned.NodeIds,
		}})
	}
	status := Assemble(clusterMap, []*wire.NodeReport{restarted, NewIncompatibleReport(3, clusterversion.Range{Oldest: 3, Latest: 3})})
	require.Equal(t, "the metadata group: no leader; the replicas on host3:7400 run another version", status.Problems[0].Description)
	for _, problem := range status.Problems {
		require.NotRegexp(t, `host3.*(down|not reporting)`, problem.Description)
		require.NotRegexp(t, `primakv (recover|node remove).*host3`, problem.Action)
	}
}
