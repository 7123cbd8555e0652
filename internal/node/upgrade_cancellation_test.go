package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/knownbug"
)

// rollBackDuringFinalization returns the number of a node that holds back a finalization with the old binary.
func (c *cluster) rollBackDuringFinalization() int {
	number := c.findMetadataFollower()
	stopped := c.stopNode(number)
	require.Nil(c.t, c.beginFinalization())
	c.selectBinary(oldVersion)
	require.NoError(c.t, c.startNode(number, stopped))
	return number
}

// See journal/bug-pending-upgrade-cannot-be-cancelled.md.
func TestPendingUpgradeEndsAfterARollback(t *testing.T) {
	c := startOldCluster(t)
	var loweredVersions []clusterversion.Version
	c.config.Upgrade.LowerDirectoryVersion = func(version clusterversion.Version) { loweredVersions = append(loweredVersions, version) }
	c.upgradeNodes(1, 2, 3)
	number := c.rollBackDuringFinalization()
	c.scheduler.Advance(10 * time.Minute)
	upgrade := c.waitUntilReady().Upgrade
	require.Equal(t, []uint32{oldVersion, 0}, []uint32{upgrade.ClusterVersion, upgrade.PendingVersion})
	require.Equal(t, []clusterversion.Version{oldVersion, oldVersion}, loweredVersions)

	var raisedCount int
	c.config.Upgrade.RaiseDirectoryVersion = func(version clusterversion.Version) {
		if version == newVersion {
			raisedCount++
		}
	}
	c.upgradeNodes(number, number%3+1, (number+1)%3+1)
	require.Zero(t, raisedCount)
	require.Nil(t, c.beginFinalization())
	c.waitUntilFinalized()
	require.Equal(t, 3, raisedCount)
	require.Len(t, loweredVersions, 2)
}

func TestSecondFinalizationIgnoresADelayedReportOfTheFirst(t *testing.T) {
	c := startUpgradedCluster(t)
	number := c.rollBackDuringFinalization()
	c.scheduler.Advance(10 * time.Second)
	other := 6 - number - int(c.getStatus().Metadata.LeaderNodeId)
	delayed := c.getNode(other).GetStatus().Report
	require.Equal(t, newVersion, delayed.Version.DirectoryVersion)
	c.scheduler.Advance(6 * time.Minute)
	require.Zero(t, c.getStatus().Upgrade.PendingVersion)

	c.upgradeNodes(number)
	stopped := c.stopNode(other)
	require.Nil(t, c.beginFinalization())
	require.Nil(t, c.callLeader(newAdminRequest(&wire.AdminRequest{Body: &wire.AdminRequest_Report{Report: delayed}})).Error)
	c.scheduler.Advance(20 * time.Second)
	require.Equal(t, oldVersion, c.getStatus().Upgrade.ClusterVersion)

	require.NoError(t, c.startNode(other, stopped))
	c.waitUntilFinalized()
}

func TestOnlyACancellationLowersTheDirectoryVersion(t *testing.T) {
	pending := &wire.ClusterMap{ClusterVersion: oldVersion, PendingClusterVersion: newVersion}
	cancelled, finalized := &wire.ClusterMap{ClusterVersion: oldVersion}, &wire.ClusterMap{ClusterVersion: newVersion}
	require.True(t, isFinalizationCancelled(pending, cancelled))
	require.False(t, isFinalizationCancelled(pending, pending))
	require.False(t, isFinalizationCancelled(pending, finalized))
	require.False(t, isFinalizationCancelled(finalized, cancelled))
	require.False(t, isFinalizationCancelled(nil, cancelled))
	require.False(t, isFinalizationCancelled(pending, &wire.ClusterMap{ClusterVersion: oldVersion, Generation: 1}))
}

// rollBackPreferredLeader returns an error if that node leads the metadata group a minute later. The simulated old binary would
// still cancel the finalization then, unlike the real one. See journal/bug-rolled-back-node-regains-the-metadata-leadership.md.
func (c *cluster) rollBackPreferredLeader(waitsForElection bool) error {
	c.scheduler.Advance(time.Minute)
	nodeID := c.getStatus().Metadata.LeaderNodeId
	require.Equal(c.t, c.getNode(1).ClusterMap().Groups[0].NodeIds[0], nodeID, "the leader must be the preferred one")
	require.Nil(c.t, c.beginFinalization())
	stopped := c.stopNode(int(nodeID))
	if waitsForElection {
		c.waitForStatus(func(status *wire.ClusterStatus) bool { return status.Metadata.LeaderNodeId != nodeID })
	}
	c.selectBinary(oldVersion)
	require.NoError(c.t, c.startNode(int(nodeID), stopped))
	c.scheduler.Advance(time.Minute)
	status := c.waitUntilReady()
	require.Equal(c.t, newVersion, status.Upgrade.PendingVersion)
	if status.Metadata.LeaderNodeId == nodeID {
		return fmt.Errorf("the rolled-back node %d leads the metadata group while version %d is pending", nodeID, newVersion)
	}
	return nil
}

func TestRolledBackNodeDoesNotRegainTheMetadataLeadership(t *testing.T) {
	c := startUpgradedCluster(t)
	require.NoError(t, c.rollBackPreferredLeader(true))
	c.scheduler.Advance(5 * time.Minute)
	require.Zero(t, c.getStatus().Upgrade.PendingVersion)
}

func TestRolledBackNodeThatWinsTheNextElectionLosesTheMetadataLeadership(t *testing.T) {
	knownbug.Expect(t, startUpgradedCluster(t).rollBackPreferredLeader(false))
}
