package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/wire"
)

func TestVersionOfAShardRestoresALostFinalization(t *testing.T) {
	const version = clusterversion.Base + 1
	h := startHarness(t, 3, Settings{})
	h.group.config.Versions.Latest = version
	replica := &wire.ReplicaReport{Status: &wire.ReplicaStatus{Group: 1}, Shard: &wire.ShardReport{ClusterVersion: version}}
	h.callAdmin(&wire.AdminRequest{Body: &wire.AdminRequest_Report{Report: &wire.NodeReport{NodeId: 1, Replicas: []*wire.ReplicaReport{replica}}}})
	h.group.leader.advanceClusterVersion()
	h.run(time.Second)
	require.Equal(t, version, h.group.state.ClusterMap.ClusterVersion)
}

func TestFinalizationCopiesTheLossReportsIntoTheMap(t *testing.T) {
	h := startHarness(t, 3, Settings{})
	h.group.leader.proposeLosses([]*wire.LossReport{{Generation: 1}})
	h.run(time.Second)
	require.Empty(t, h.group.state.ClusterMap.Losses)
	replica := &wire.ReplicaReport{Status: &wire.ReplicaStatus{Group: 1}, Shard: &wire.ShardReport{ClusterVersion: clusterversion.Version5}}
	h.callAdmin(&wire.AdminRequest{Body: &wire.AdminRequest_Report{Report: &wire.NodeReport{NodeId: 1, Replicas: []*wire.ReplicaReport{replica}}}})
	h.group.leader.advanceClusterVersion()
	h.run(time.Second)
	require.Len(t, h.group.state.ClusterMap.Losses, 1)
}
