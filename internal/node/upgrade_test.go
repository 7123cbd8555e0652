package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/wire"
)

const (
	oldVersion = clusterversion.Base
	newVersion = oldVersion + 1
)

// selectBinary applies to the processes that start afterward.
func (c *cluster) selectBinary(latest clusterversion.Version) {
	c.config.Upgrade.Versions = clusterversion.Range{Oldest: oldVersion, Latest: latest}
}

func (c *cluster) upgradeNodes(numbers ...int) {
	c.selectBinary(newVersion)
	for _, number := range numbers {
		c.restartNode(number)
		c.waitForStatus(func(status *wire.ClusterStatus) bool { return status.Nodes[number-1].Version.GetLatest() == newVersion })
		c.waitUntilReady()
	}
}

func startOldCluster(t *testing.T) *cluster {
	return startCluster(t, 3, 2, Config{Upgrade: UpgradeConfig{Versions: clusterversion.Range{Oldest: oldVersion, Latest: oldVersion}}})
}

func startUpgradedCluster(t *testing.T) *cluster {
	c := startOldCluster(t)
	c.upgradeNodes(1, 2, 3)
	return c
}

func (c *cluster) beginFinalization() *wire.Error {
	body := &wire.AdminRequest_FinalizeUpgrade{FinalizeUpgrade: &wire.FinalizeUpgradeRequest{ClusterVersion: newVersion}}
	return c.callLeader(newAdminRequest(&wire.AdminRequest{Body: body})).Error
}

func (c *cluster) hasVersionOnAllReplicas(version clusterversion.Version) bool {
	for _, p := range c.processes {
		if !p.isStopped && slices.ContainsFunc(p.GetStatus().Report.Replicas, func(replica *wire.ReplicaReport) bool {
			return replica.Status.Group != 0 && replica.Shard.GetClusterVersion() != version
		}) {
			return false
		}
	}
	return true
}

func (c *cluster) waitUntilFinalized() {
	c.t.Helper()
	c.waitUntilReady()
	c.waitForStatus(func(status *wire.ClusterStatus) bool {
		return status.Upgrade.ClusterVersion == newVersion && status.Upgrade.NextStep == "" && c.hasVersionOnAllReplicas(newVersion)
	})
}

// findMetadataFollower returns the number of a node that does not lead the metadata group.
func (c *cluster) findMetadataFollower() int { return int(c.getStatus().Metadata.LeaderNodeId)%3 + 1 }

func TestFinalizationNeedsEveryNode(t *testing.T) {
	c := startOldCluster(t)
	require.Empty(t, c.getStatus().Upgrade.NextStep)
	c.upgradeNodes(1, 2)
	require.Contains(t, c.getStatus().Upgrade.NextStep, "restart host0003:7400 with a release that supports versions 4 to 5")
	require.Contains(t, c.beginFinalization().GetMessage(), "restart host0003:7400")

	c.upgradeNodes(3)
	require.Contains(t, c.getStatus().Upgrade.NextStep, "run `primakv upgrade finalize`")
	stopped := c.stopNode(3)
	c.waitForStatus(func(status *wire.ClusterStatus) bool { return !status.Nodes[2].Live && !status.AwaitsReports })
	require.Contains(t, c.beginFinalization().GetMessage(), "start host0003:7400")
	require.Zero(t, c.getStatus().Upgrade.PendingVersion)

	require.NoError(t, c.startNode(3, stopped))
	c.waitUntilReady()
	for range 2 {
		require.Nil(t, c.beginFinalization())
		c.waitUntilFinalized()
	}
}

func TestRollbackAndJoinDuringFinalizationSeeNoNewFormat(t *testing.T) {
	c := startUpgradedCluster(t)
	number := c.findMetadataFollower()
	stopped := c.stopNode(number)
	require.Nil(t, c.beginFinalization(), "the leader still has the report of the new binary")
	c.selectBinary(oldVersion)
	require.NoError(t, c.startNode(number, stopped))
	require.NoError(t, c.startNode(4, nil))
	c.scheduler.Advance(20 * time.Second)
	require.ErrorContains(t, c.stopNode(4).failure, "its binary supports only version 4, but cluster test needs version 5")

	upgrade := c.waitUntilReady().Upgrade
	require.NoError(t, c.getNode(number).failure)
	require.Equal(t, []uint32{oldVersion, newVersion}, []uint32{upgrade.ClusterVersion, upgrade.PendingVersion})
	require.Contains(t, upgrade.NextStep, "restart "+getAddress(number))
	require.True(t, c.hasVersionOnAllReplicas(oldVersion))

	c.upgradeNodes(number)
	c.waitUntilFinalized()
}

func TestFinalizationWaitsForTheDirectoryOfANodeThatFails(t *testing.T) {
	c := startUpgradedCluster(t)
	number := c.findMetadataFollower()
	stopped := c.stopNode(number)
	require.Nil(t, c.beginFinalization())
	c.scheduler.Advance(20 * time.Second)
	require.Equal(t, oldVersion, c.getStatus().Upgrade.ClusterVersion)

	var raisedVersions []clusterversion.Version
	c.config.Upgrade.RaiseDirectoryVersion = func(version clusterversion.Version) { raisedVersions = append(raisedVersions, version) }
	require.NoError(t, c.startNode(number, stopped))
	c.waitUntilFinalized()
	require.Equal(t, []clusterversion.Version{oldVersion, newVersion}, raisedVersions)
}

func TestFinalizationSurvivesACrashOfAllNodesAtAnyTime(t *testing.T) {
	for delay := time.Duration(0); delay < 4*time.Second; delay += 250 * time.Millisecond {
		c := startUpgradedCluster(t)
		require.Nil(t, c.beginFinalization())
		c.scheduler.Advance(delay)
		for number := 1; number <= 3; number++ {
			c.restartNode(number)
		}
		c.waitUntilFinalized()
	}
}

func TestFinalizedClusterRefusesAnOldBinaryAndRebuildsANewOne(t *testing.T) {
	c := startUpgradedCluster(t)
	require.Nil(t, c.beginFinalization())
	c.waitUntilFinalized()

	const expected = "the cluster was finalized at version 5, but the binary supports only version 4"
	c.selectBinary(oldVersion)
	require.ErrorContains(t, c.startNode(3, c.stopNode(3)), expected)
	require.NoError(t, c.startNode(3, nil))
	c.waitUntil(100*time.Millisecond, func() bool { return c.getNode(3).failure != nil })
	require.ErrorContains(t, c.stopNode(3).failure, expected)
	require.Nil(t, c.getNode(3).ClusterMap())

	c.selectBinary(newVersion)
	require.NoError(t, c.startNode(3, nil))
	c.waitUntilFinalized()
}

func TestLeaderRefusesARequestWithUnknownContent(t *testing.T) {
	c := startCluster(t, 3, 1, Config{})
	mutation := &wire.Mutation{Key: []byte("key")}
	prewrite := &wire.PrewriteRequest{StartTs: c.getTimestamp(), Primary: mutation.Key, Participants: []uint32{1}, Mutations: []*wire.Mutation{mutation}}
	mutation.ProtoReflect().SetUnknown([]byte{0xb8, 0x3e, 1}) // Field 999.
	failure := c.callLeader(&wire.Request{Group: 1, Body: &wire.Request_Prewrite{Prewrite: prewrite}}).Error
	require.Equal(t, wire.ErrorCode_INVALID_REQUEST, failure.GetCode())
	require.Contains(t, failure.Message, "Mutation has the unknown field 999")

	mutation.ProtoReflect().SetUnknown(nil)
	require.Nil(t, c.callLeader(&wire.Request{Group: 1, Body: &wire.Request_Prewrite{Prewrite: prewrite}}).Error)
}
