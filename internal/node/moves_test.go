package node

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func (c *cluster) drainNode(nodeID uint32) {
	body := &wire.AdminRequest_SetNodeState{SetNodeState: &wire.SetNodeStateRequest{NodeId: nodeID, State: wire.NodeState_DRAINING}}
	require.Nil(c.t, c.callLeader(newAdminRequest(&wire.AdminRequest{Body: body})).Error)
}

func hasProblem(status *wire.ClusterStatus, text string) bool {
	return slices.ContainsFunc(status.Problems, func(problem *wire.Problem) bool { return strings.Contains(problem.Description, text) })
}

// With a delay of 0, the metadata leader still takes the stopped nodes for live.
func TestDrainKeepsTheQuorumOfTheMetadataGroup(t *testing.T) {
	for _, delay := range []time.Duration{0, 5 * time.Second} {
		c := startCluster(t, 5, 2, Config{})
		nodeIDs := c.getStatus().Metadata.NodeIds
		c.stopNode(int(nodeIDs[1]))
		c.stopNode(int(nodeIDs[2]))
		c.scheduler.Advance(delay)
		c.drainNode(nodeIDs[4])
		for range 20 {
			c.scheduler.Advance(time.Second)
			c.getTimestamp()
		}
		status := c.getStatus()
		require.ElementsMatch(t, []uint32{nodeIDs[0], nodeIDs[3], nodeIDs[4]}, status.Metadata.NodeIds)
		require.True(t, status.Metadata.Ready)
		require.True(t, hasProblem(status, "no live, active node can take the replicas on "+getAddress(int(nodeIDs[4]))), status.Problems)

		c.restartNode(int(nodeIDs[1]))
		c.restartNode(int(nodeIDs[2]))
		c.removeNode(int(nodeIDs[4]))
	}
}

func TestMetadataNodeIsRemovedBesideADeadNode(t *testing.T) {
	for _, isRemovedNodeDead := range []bool{false, true} {
		c := startCluster(t, 6, 2, Config{ReplaceAfter: 5 * time.Second})
		nodeIDs := c.getStatus().Metadata.NodeIds
		c.stopNode(int(nodeIDs[3]))
		c.waitForStatus(func(status *wire.ClusterStatus) bool {
			return status.Ready && !status.Nodes[nodeIDs[3]-1].HoldsMetadata
		})
		if isRemovedNodeDead {
			c.stopNode(int(nodeIDs[4]))
		}
		c.removeNode(int(nodeIDs[4]))
		c.waitForStatus((*wire.ClusterStatus).GetReady)
	}
}

// startUnreachableNode adds a node whose own connections work, but which no other node can dial.
func (c *cluster) startUnreachableNode(number int) *process {
	require.NoError(c.t, c.startNode(number, nil))
	c.waitUntilMember(number, "test")
	added := c.getNode(number)
	delete(c.processes, getAddress(number))
	c.waitForStatus(func(status *wire.ClusterStatus) bool { return status.Nodes[number-1].ReplicaCount > 0 })
	return added
}

func TestUnreachableNewNodeBlocksNoRepair(t *testing.T) {
	c := startCluster(t, 4, 24, Config{ReplaceAfter: 5 * time.Second})
	added := c.startUnreachableNode(5)
	c.stopNode(4)
	status := c.waitForStatus(func(status *wire.ClusterStatus) bool { return status.Nodes[3].ReplicaCount == 0 })
	require.True(t, hasProblem(status, "node 5 at "+getAddress(5)+" reports, but"), status.Problems)

	c.processes[getAddress(5)] = added
	c.waitForStatus(func(status *wire.ClusterStatus) bool { return status.Ready && status.Nodes[4].ReplicaCount == 18 })
}

func TestDrainDoesNotWaitForTheDeadTargetOfOtherMoves(t *testing.T) {
	c := startCluster(t, 4, 24, Config{ReplaceAfter: time.Hour})
	c.startUnreachableNode(5).isStopped = true
	c.removeNode(4)
}

func TestDeadNodeIsReplacedOnTimeDespiteMetadataLeaderChanges(t *testing.T) {
	c := startCluster(t, 6, 2, Config{ReplaceAfter: 20 * time.Second})
	metadataIDs := c.getStatus().Metadata.NodeIds
	deadID := metadataIDs[4]
	c.stopNode(int(deadID))
	for range 3 {
		c.scheduler.Advance(10 * time.Second)
		c.restartNode(int(c.getStatus().Metadata.LeaderNodeId))
	}
	c.scheduler.Advance(5 * time.Second)
	require.NotContains(t, c.getStatus().Metadata.NodeIds, deadID)
}
