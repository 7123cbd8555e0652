package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

// The snapshots wait, as those of large shards do. See journal/bug-no-node-is-ready-during-a-drain.md.
func TestSomeNodeStaysReadyDuringADrain(t *testing.T) {
	c := startCluster(t, 4, 16, Config{})
	c.dropsRaftMessage = func(message *wire.RaftMessage) bool { return message.Chunk != nil }
	c.drainNode(4)
	c.scheduler.Advance(5 * time.Second)
	require.True(t, c.tryWriteValue("value"))
	for number := 1; number <= 3; number++ {
		require.True(t, c.getNode(number).GetStatus().IsReady, "node %d", number)
	}
	c.restartNode(1)
	require.False(t, c.scheduler.AdvanceUntil(5*time.Second, func() bool { return c.getNode(1).GetStatus().IsReady }),
		"a restarted node is ready before all of its replicas vote")

	c.dropsRaftMessage = nil
	c.removeNode(4)
}

func TestReadinessIgnoresOnlyAReplicaThatMovesToAReadyNode(t *testing.T) {
	var tracker readinessTracker
	clusterMap := &wire.ClusterMap{Groups: []*wire.Placement{{NodeIds: []uint32{2, 3, 4}}, {NodeIds: []uint32{2, 3, 4}}}}
	report := &wire.NodeReport{NodeId: 1, Replicas: []*wire.ReplicaReport{{Status: &wire.ReplicaStatus{}}, {Status: &wire.ReplicaStatus{Group: 1}}}}
	assignGroup := func(group int) { clusterMap.Groups[group].NodeIds = []uint32{1, 2, 3} }
	promoteReplica := func(group uint32) {
		report.Replicas[group].Status = &wire.ReplicaStatus{
			Group: group, ReplicaId: 1, LeaderNodeId: 2, Role: wire.ReplicaRole_ROLE_FOLLOWER, VoterNodeIds: []uint32{1, 2, 3},
		}
	}
	require.True(t, tracker.evaluateReport(clusterMap, report))
	assignGroup(0)
	require.False(t, tracker.evaluateReport(clusterMap, report), "the first replica of an empty node")
	promoteReplica(0)
	require.True(t, tracker.evaluateReport(clusterMap, report))
	assignGroup(1)
	require.True(t, tracker.evaluateReport(clusterMap, report), "a move")

	clusterMap.Generation++
	require.False(t, tracker.evaluateReport(clusterMap, report), "a recovery")
	clusterMap.Generation--

	promoteReplica(1)
	require.True(t, tracker.evaluateReport(clusterMap, report))
	report.Replicas[1].Status = &wire.ReplicaStatus{Group: 1}
	for range 2 {
		require.False(t, tracker.evaluateReport(clusterMap, report), "the rebuild of a former voter")
	}
}
