package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

// A node without space blocks in its next write, also in one for the metadata group.
func TestRestartBesideANodeThatIsBlockedOnItsFullDisk(t *testing.T) {
	c := startCluster(t, 3, 2, Config{})
	freeBytes := int64(1 << 30)
	for index, nodeFreeBytes := range []*int64{&freeBytes, new(freeBytes), new(freeBytes)} {
		c.restartWithDisk(index+1, nodeFreeBytes)
		c.waitForStatus((*wire.ClusterStatus).GetReady)
	}
	freeBytes = 0
	c.scheduler.Advance(2 * time.Second)
	c.getNode(1).isSyncHung = true
	c.restartWithDisk(2, new(int64(1<<30)))
	c.scheduler.Advance(10 * time.Second)
	require.NotZero(t, c.getStatus().Metadata.LeaderNodeId)
	c.writeValue("new")
}

func TestNodeWithoutDiskSpaceIsReplaced(t *testing.T) {
	c := startCluster(t, 4, 4, Config{ReplaceAfter: 20 * time.Second})
	for index, freeBytes := range []int64{1 << 30, 1 << 30, 1 << 30, 8 << 20} {
		c.waitForStatus((*wire.ClusterStatus).GetReady)
		c.restartWithDisk(4-index, &freeBytes)
	}
	c.waitForStatus(func(status *wire.ClusterStatus) bool { return status.Nodes[0].ReplicaCount == 0 })
	c.writeValue("new")
}

func TestLockLimitFollowsTheFullestPeer(t *testing.T) {
	c := startCluster(t, 3, 1, Config{})
	c.restartWithDisk(3, new(int64(1<<30)))
	c.waitUntil(10*time.Millisecond, func() bool { return c.getNode(1).getLockDiskLimit() == 64<<20 })
}
