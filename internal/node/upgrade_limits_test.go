package node

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/test/knownbug"
)

// A copy from before the finalization stands for a crash between raising FORMAT and storing the pending map.
// See journal/bug-pending-upgrade-cannot-be-cancelled.md.
func TestCancellationLowersTheDirectoryVersionOfANodeThatHasNotStoredThePendingMap(t *testing.T) {
	for _, hasStoredPendingMap := range []bool{true, false} {
		c := startUpgradedCluster(t)
		other := 6 - c.findMetadataFollower() - int(c.getStatus().Metadata.LeaderNodeId)
		earlierDisk := c.copyDisk(other)
		c.rollBackDuringFinalization()
		c.scheduler.Advance(10 * time.Second)
		require.Equal(t, newVersion, c.getNode(other).GetStatus().Report.Version.DirectoryVersion)
		disk := c.stopNode(other)
		if !hasStoredPendingMap {
			disk = earlierDisk
		}
		c.scheduler.Advance(6 * time.Minute)
		require.Zero(t, c.getStatus().Upgrade.PendingVersion)

		violation := errors.New("the directory keeps the cancelled version")
		c.selectBinary(newVersion)
		c.config.Upgrade.LowerDirectoryVersion = func(clusterversion.Version) { violation = nil }
		require.NoError(t, c.startNode(other, disk))
		c.waitUntilReady()
		if hasStoredPendingMap {
			require.NoError(t, violation)
		} else {
			knownbug.Expect(t, violation)
		}
	}
}
