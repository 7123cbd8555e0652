package node

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/diskspace"
	"github.com/primakv/primakv/internal/wire"
)

func TestThreeSurvivorsOfFiveNodesTolerateAnotherFailure(t *testing.T) {
	for failedNumber := 1; failedNumber <= 3; failedNumber++ {
		c := startCluster(t, 5, 1, Config{ReplaceAfter: 20 * time.Second})
		c.stopNode(4)
		c.scheduler.Advance(time.Minute)
		require.Len(t, c.getStatus().Metadata.NodeIds, 5, "4 live replicas tolerate a failure")
		c.stopNode(5)
		c.scheduler.Advance(time.Minute)
		c.stopNode(failedNumber)
		c.scheduler.Advance(10 * time.Second)
		c.getTimestamp()

		for _, number := range []int{failedNumber, 4, 5} {
			c.restartNode(number)
		}
		c.waitForStatus(func(status *wire.ClusterStatus) bool { return status.Ready && len(status.Metadata.NodeIds) == 5 })
	}
}

const simulatedShardSize = 100 << 20

// measureSimulatedDisk returns the disk of node number, as if each of its shard replicas had simulatedShardSize bytes.
func (c *cluster) measureSimulatedDisk(number int, totalBytes int64) *wire.DiskSpace {
	space := &wire.DiskSpace{TotalBytes: totalBytes}
	for _, w := range c.getNode(number).workers {
		space.DataBytes += int64(len(w.shards)) * simulatedShardSize
	}
	space.FreeBytes = totalBytes - space.DataBytes
	space.ReserveBytes, _ = diskspace.ComputeReserve(space.DataBytes, 0)
	return space
}

// startClusterOnDisks starts 4 nodes with 12 shard replicas each, on disks of totalBytes.
func startClusterOnDisks(t *testing.T, totalBytes *int64) *cluster {
	c := startCluster(t, 4, 16, Config{ReplaceAfter: 20 * time.Second})
	for number := 1; number <= 4; number++ {
		c.config.GetDiskSpace = func() *wire.DiskSpace { return c.measureSimulatedDisk(number, *totalBytes) }
		c.restartNode(number)
		c.waitUntilReady()
	}
	return c
}

func TestReplacementLeavesEachSurvivorAboveItsReserve(t *testing.T) {
	totalBytes := int64(20 * simulatedShardSize)
	c := startClusterOnDisks(t, &totalBytes)
	c.stopNode(4)
	c.scheduler.Advance(2 * time.Minute)
	for _, node := range c.getStatus().Nodes[:3] {
		require.Less(t, diskspace.GetLevel(node.Disk), diskspace.Full, "node %d has %d replicas", node.Id, node.ReplicaCount)
		require.Greater(t, int(node.ReplicaCount), 12, "node %d takes the replicas that fit", node.Id)
	}

	totalBytes *= 2
	c.waitForStatus(func(status *wire.ClusterStatus) bool { return status.Ready && status.Nodes[3].ReplicaCount == 0 })
}

func TestStatusNamesADrainThatFitsNoDisk(t *testing.T) {
	c := startClusterOnDisks(t, new(int64(20*simulatedShardSize)))
	drain := &wire.AdminRequest_SetNodeState{SetNodeState: &wire.SetNodeStateRequest{NodeId: 4, State: wire.NodeState_DRAINING}}
	require.Nil(t, c.callLeader(newAdminRequest(&wire.AdminRequest{Body: drain})).Error)
	c.scheduler.Advance(time.Minute)
	require.Contains(t, fmt.Sprint(c.getStatus().Problems), "no live, active node can take the replicas on host0004:7400")
}

func TestSurvivorJustAboveItsReserveDoesNotLetTheOthersFill(t *testing.T) {
	c := startClusterOnDisks(t, new(int64(20*simulatedShardSize)))
	c.config.GetDiskSpace = func() *wire.DiskSpace { return c.measureSimulatedDisk(1, 16*simulatedShardSize) }
	c.restartNode(1)
	c.waitUntilReady()
	c.stopNode(4)
	c.scheduler.Advance(2 * time.Minute)
	for _, node := range c.getStatus().Nodes[:3] {
		require.Less(t, diskspace.GetLevel(node.Disk), diskspace.Full, "node %d has %d replicas", node.Id, node.ReplicaCount)
	}
}

func TestSurvivorBelowItsReserveDoesNotLetTheOthersFill(t *testing.T) {
	c := startClusterOnDisks(t, new(int64(20*simulatedShardSize)))
	c.config.GetDiskSpace = func() *wire.DiskSpace { return c.measureSimulatedDisk(1, 14*simulatedShardSize) }
	c.restartNode(1)
	c.waitUntilReady()
	require.GreaterOrEqual(t, diskspace.GetLevel(c.getStatus().Nodes[0].Disk), diskspace.Full)
	c.stopNode(4)
	c.scheduler.Advance(2 * time.Minute)
	for _, node := range c.getStatus().Nodes[1:3] {
		require.Less(t, diskspace.GetLevel(node.Disk), diskspace.Full, "node %d has %d replicas", node.Id, node.ReplicaCount)
	}
}

func TestStatusNamesAReplacementThatFitsNoDisk(t *testing.T) {
	const condition = "for lack of disk space, no live node can take the replicas on host0004:7400"
	totalBytes := int64(20 * simulatedShardSize)
	c := startClusterOnDisks(t, &totalBytes)
	c.stopNode(4)
	c.scheduler.Advance(2 * time.Minute)
	require.Contains(t, fmt.Sprint(c.getStatus().Problems), condition)

	totalBytes *= 2
	c.waitForStatus(func(status *wire.ClusterStatus) bool {
		return !strings.Contains(fmt.Sprint(status.Problems), condition)
	})
}

func TestStatusDoesNotBlameDisksForAMissingSpareNode(t *testing.T) {
	c := startCluster(t, 3, 4, Config{ReplaceAfter: 20 * time.Second})
	c.stopNode(3)
	c.scheduler.Advance(time.Minute)
	require.Len(t, c.getStatus().Problems, 1)
}

func TestTwoSurvivorsBrieflyBelowTheirReserveDoNotLetTheThirdFill(t *testing.T) {
	c := startClusterOnDisks(t, new(int64(20*simulatedShardSize)))
	totalBytes := int64(14 * simulatedShardSize)
	for number := 1; number <= 2; number++ {
		c.config.GetDiskSpace = func() *wire.DiskSpace { return c.measureSimulatedDisk(number, totalBytes) }
		c.restartNode(number)
		c.waitUntilReady()
	}
	c.stopNode(4)
	c.scheduler.Advance(2 * time.Minute)
	totalBytes = 20 * simulatedShardSize
	c.scheduler.Advance(time.Minute)
	for _, node := range c.getStatus().Nodes[:3] {
		require.Less(t, diskspace.GetLevel(node.Disk), diskspace.Full, "node %d has %d replicas", node.Id, node.ReplicaCount)
	}
}
