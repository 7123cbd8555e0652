package clusterstatus

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestDrainThatWaitsForAFullNodeIsAProblem(t *testing.T) {
	clusterMap, reports := newHealthyCluster()
	clusterMap.Nodes = append(clusterMap.Nodes, &wire.Node{Id: 4, Address: "d:1"})
	clusterMap.Nodes[2].State = wire.NodeState_DRAINING
	reports = append(reports, &wire.NodeReport{NodeId: 4, Disk: &wire.DiskSpace{TotalBytes: 1 << 30, FreeBytes: 60 << 20, ReserveBytes: 64 << 20}})
	require.Contains(t, fmt.Sprint(Assemble(clusterMap, reports).Problems), "can take the replicas on c:1")
}

func TestOnlyReplicaOfAReplicatedClusterIsAProblem(t *testing.T) {
	clusterMap, reports := newHealthyCluster()
	clusterMap.Nodes[1].State, clusterMap.Nodes[2].State = wire.NodeState_REMOVED, wire.NodeState_REMOVED
	for group, replica := range reports[0].Replicas {
		clusterMap.Groups[group].NodeIds, replica.Status.VoterNodeIds = []uint32{1}, []uint32{1}
	}
	status := Assemble(clusterMap, reports[:1])
	require.False(t, status.Shards[0].Ready)
	require.Contains(t, fmt.Sprint(status.Problems), "only 1 of 3 replicas")

	clusterMap.ReplicationFactor = 1
	status = Assemble(clusterMap, reports[:1])
	require.True(t, status.Ready)
	require.Empty(t, status.Problems)
}

func TestRemovedReplicaIsNotCountedAsLive(t *testing.T) {
	clusterMap, reports := newHealthyCluster()
	clusterMap.Nodes = append(clusterMap.Nodes, &wire.Node{Id: 4, Address: "d:1", State: wire.NodeState_DRAINING})
	reports[2] = &wire.NodeReport{NodeId: 4, Replicas: []*wire.ReplicaReport{{Status: &wire.ReplicaStatus{Group: 1, ReplicaId: 4}}}}
	shard := Assemble(clusterMap, reports).Shards[0]
	require.Len(t, shard.Replicas, 3)
	require.Equal(t, 2, CountLiveMembers(shard))
}
