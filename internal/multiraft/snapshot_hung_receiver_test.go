package multiraft

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

const laggingGroupCount = 2 * maxSnapshotsPerNode

// startClusterWithLaggingGroups returns a cluster whose node 3 needs a snapshot of each group but the last.
func startClusterWithLaggingGroups(t *testing.T) *testCluster {
	c := startCluster(t, 1, smallTiming, 4, slices.Repeat([][]uint32{threeNodes}, laggingGroupCount+1)...)
	c.getNode(3).isIsolated = true
	for group := range keyspace.GroupID(laggingGroupCount) {
		c.write(group, 600)
	}
	c.getNode(3).isIsolated = false
	return c
}

func TestHungReceiverDoesNotKeepTheSendersSnapshotSlots(t *testing.T) {
	c := startClusterWithLaggingGroups(t)
	hungNode, sender := c.getNode(3), c.getNode(1).process.host
	hungNode.isWorkHung = true
	c.waitUntil(5*time.Second, func() bool { return hungNode.process.host.incomingSnapshots.usedCount.Load() == maxSnapshotsPerNode })
	require.EqualValues(t, maxSnapshotsPerNode, sender.outgoingSnapshots.usedCount.Load())
	var hungGroup keyspace.GroupID
	for c.getReplica(3, hungGroup).incoming == nil {
		hungGroup++
	}

	const movedGroup = laggingGroupCount - 1
	c.setPlacement(movedGroup, 1, 2, 4)
	c.waitUntil(2*time.Minute, func() bool {
		added := c.getReplica(4, movedGroup)
		return added != nil && added.isVoter(added.id)
	})
	c.Advance(2 * stallTimeout)
	status := new(wire.ReplicaStatus)
	c.getReplica(1, hungGroup).describePeerLag(status)
	require.Equal(t, []uint32{3}, status.StalledVoterNodeIds, "the refusals of the hung node are no progress")

	hungNode.isWorkHung = false
	for _, resume := range hungNode.hungWork {
		resume()
	}
	c.waitUntilConverged()
	require.Zero(t, hungNode.process.host.incomingSnapshots.usedCount.Load())
}

// A replica whose installation of a snapshot hangs answers heartbeats, but neither accepts nor refuses a chunk.
func TestRepeatedTransfersToAHungNodeLeaveASnapshotSlotFree(t *testing.T) {
	c := startClusterWithLaggingGroups(t)
	c.getNode(3).isSyncHung = true
	c.filter = func(message *wire.RaftMessage) bool { return message.Ack == nil }
	c.write(laggingGroupCount, 1)
	c.Advance(snapshotAckTimeout + 5*time.Second)
	for range 60 {
		c.Advance(time.Second)
		usedCount := int(c.getNode(1).process.host.outgoingSnapshots.usedCount.Load())
		require.Less(t, usedCount, maxSnapshotsPerNode)
	}
}

func TestSlowReplacementOfAHungNodeGetsASnapshotSlot(t *testing.T) {
	c := startClusterWithLaggingGroups(t)
	c.getNode(3).isSyncHung, c.getNode(4).syncDelay = true, 500*time.Millisecond
	c.filter = func(message *wire.RaftMessage) bool {
		return message.Ack == nil || keyspace.GetNodeID(message.From) != 3
	}
	// The writes of the last group keep node 4 slow.
	writeUntil := func(description string, condition func() bool) {
		for deadline := c.Now() + 15*time.Second; !condition(); c.Advance(100 * time.Millisecond) {
			require.Less(t, c.Now(), deadline, description)
			c.write(laggingGroupCount, 1)
		}
	}
	c.write(laggingGroupCount, 1)
	c.Advance(snapshotAckTimeout + time.Second)
	c.setPlacement(laggingGroupCount, 1, 2, 4)
	writeUntil("node 4 is slow", func() bool {
		return c.getNode(1).process.host.health.GetCondition(4) == wire.HealthCondition_HEALTH_SLOW
	})
	c.setPlacement(0, 1, 2, 4)
	writeUntil("node 4 has a snapshot", func() bool { return c.getReplica(4, 0) != nil && !c.getReplica(4, 0).store.isEmpty() })
}
