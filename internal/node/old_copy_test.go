package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/multiraft"
)

// newNodeNumber is the node that joins through the old copy of node 1.
const newNodeNumber = 9

func (c *cluster) listReplicaIDs(number int) (ids []uint64) {
	for _, replica := range c.getNode(number).GetStatus().Report.Replicas {
		ids = append(ids, replica.Status.ReplicaId)
	}
	return ids
}

// runOldCopyAlone runs node 1 on oldCopy while the nodes from 2 to nodeCount are cut off, and lets
// newNodeCount nodes join it. It then reconnects the others, and requires that they keep their replicas
// and that node 1 stops.
func (c *cluster) runOldCopyAlone(oldCopy *process, nodeCount, newNodeCount int) {
	expectedIDs := map[int][]uint64{}
	for number := 2; number <= nodeCount; number++ {
		expectedIDs[number], c.getNode(number).isCutOff = c.listReplicaIDs(number), true
	}
	c.stopNode(1)
	require.NoError(c.t, c.startNode(1, oldCopy))
	c.scheduler.Advance(3 * time.Minute)
	for offset := range newNodeCount {
		require.NoError(c.t, c.startNode(newNodeNumber+offset, nil))
	}
	c.scheduler.Advance(time.Minute)
	for number := range expectedIDs {
		c.getNode(number).isCutOff = false
	}
	for deadline := c.scheduler.Now() + time.Minute; c.getNode(1).failure == nil && c.scheduler.Now() < deadline; {
		c.scheduler.Advance(10 * time.Millisecond)
	}
	c.stopNode(1)
	c.scheduler.Advance(5 * time.Second)
	for number := 2; number <= nodeCount; number++ {
		require.Equal(c.t, expectedIDs[number], c.listReplicaIDs(number), "the replicas of node %d", number)
		require.NoError(c.t, c.getNode(number).failure)
		require.Len(c.t, c.getNode(number).ClusterMap().Nodes, nodeCount)
	}
	require.ErrorIs(c.t, c.getNode(1).failure, multiraft.ErrOldCopy)
}

// rebuildFirstNode follows docs/operations.md, and requires the cluster of nodeCount nodes to recover.
func (c *cluster) rebuildFirstNode(nodeCount, newNodeCount int) {
	for offset := range newNodeCount {
		c.stopNode(newNodeNumber + offset)
	}
	c.config.Join = []string{getAddress(2)}
	require.NoError(c.t, c.startNode(1, nil))
	c.scheduler.Advance(time.Minute)
	c.client = c.newClient()
	require.Len(c.t, c.waitUntilReady().Nodes, nodeCount)
}

// The new nodes get the IDs of current ones.
func TestNodesThatJoinAnOldCopyReplaceNoReplica(t *testing.T) {
	for _, nodeCount := range []int{2, 3, 4} {
		for _, newNodeCount := range []int{1, 2} {
			t.Run(fmt.Sprintf("%d nodes, %d new", nodeCount, newNodeCount), func(t *testing.T) {
				c, oldCopy := growFromOneNode(t, nodeCount, Config{})
				before := c.getTimestamp()
				c.runOldCopyAlone(oldCopy, nodeCount, newNodeCount)
				c.rebuildFirstNode(nodeCount, newNodeCount)
				require.Greater(t, c.getTimestamp(), before)
			})
		}
	}
}

// The copy is from between the registration of node 2 and its first promotion.
func TestOldCopyThatGivesUpOnTheSecondNodeReplacesNoReplica(t *testing.T) {
	for _, newNodeCount := range []int{0, 1, 2} {
		t.Run(fmt.Sprintf("%d new nodes", newNodeCount), func(t *testing.T) {
			c := startCluster(t, 1, 1, Config{ReplaceAfter: 10 * time.Second})
			require.NoError(t, c.startNode(2, nil))
			c.waitUntil(time.Millisecond, func() bool {
				report := c.callNode(1, newAdminRequest(&wire.AdminRequest{Body: &wire.AdminRequest_GetNodeReport{GetNodeReport: new(wire.GetNodeReportRequest)}}))
				return len(report.GetAdmin().GetNodeReport().Replicas[0].Status.LearnerNodeIds) == 1
			})
			c.scheduler.Advance(10 * time.Millisecond)
			oldCopy := &process{engine: c.getNode(1).engine.Clone(), log: c.getNode(1).log.Clone(nil)}
			c.waitUntilReady()
			before := c.getTimestamp()
			c.runOldCopyAlone(oldCopy, 2, newNodeCount)
			c.rebuildFirstNode(2, newNodeCount)
			require.Greater(t, c.getTimestamp(), before)
		})
	}
}

func TestRestartedFirstNodeGrowsOnceALostSecondNodeIsRemoved(t *testing.T) {
	c := startCluster(t, 1, 2, Config{ReplaceAfter: 10 * time.Second})
	require.NoError(t, c.startNode(2, nil))
	c.waitUntil(networkDelay, func() bool { return c.getNode(2).ClusterMap() != nil })
	c.stopNode(2)
	c.restartNode(1)
	require.NoError(t, c.startNode(3, nil))
	c.scheduler.Advance(time.Minute)
	require.Nil(t, c.getNode(3).ClusterMap())
	require.Contains(t, c.getStatus().Problems[0].Action, "primakv node remove "+getAddress(2))

	for _, state := range []wire.NodeState{wire.NodeState_DRAINING, wire.NodeState_REMOVED} {
		body := &wire.AdminRequest_SetNodeState{SetNodeState: &wire.SetNodeStateRequest{NodeId: 2, State: state}}
		require.Nil(t, c.callLeader(newAdminRequest(&wire.AdminRequest{Body: body})).Error)
	}
	require.Equal(t, []uint32{1, 3}, c.waitUntilReady().Metadata.NodeIds)
}

// Node 1 is stopped before the two clusters meet, and the new node has the ID 2.
func TestNodeThatJoinedAnOldCopyStaysOutOfTheCluster(t *testing.T) {
	c, oldCopy := growFromOneNode(t, 3, Config{})
	c.getNode(2).isCutOff, c.getNode(3).isCutOff = true, true
	c.stopNode(1)
	require.NoError(t, c.startNode(1, oldCopy))
	require.NoError(t, c.startNode(newNodeNumber, nil))
	c.scheduler.Advance(time.Minute)
	c.stopNode(1)
	c.getNode(2).isCutOff, c.getNode(3).isCutOff = false, false
	c.config.Join = []string{getAddress(3)}
	c.restartNode(newNodeNumber)
	c.scheduler.Advance(time.Minute)

	joined := c.getNode(newNodeNumber)
	require.NoError(t, joined.failure)
	require.Len(t, joined.ClusterMap().Nodes, 2)
	c.client = c.newClient()
	response := c.callLeader(newAdminRequest(&wire.AdminRequest{Body: &wire.AdminRequest_Report{Report: joined.GetStatus().Report}}))
	require.Contains(t, response.Error.GetMessage(), "reports under its ID")
}
