package node

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/multiraft"
	"github.com/primakv/primakv/internal/wire"
)

// restartWithDisk restarts a node on a disk that has freeBytes.
func (c *cluster) restartWithDisk(number int, freeBytes *int64) {
	c.config.GetDiskSpace = func() *wire.DiskSpace { return &wire.DiskSpace{FreeBytes: *freeBytes, ReserveBytes: 64 << 20} }
	c.restartNode(number)
	c.config.GetDiskSpace = nil
}

// Shard 1 can commit nothing in the next generation until node 3 has installed a snapshot.
func TestRecoverRefusesASnapshotThatDoesNotFit(t *testing.T) {
	c := startCluster(t, 3, 1, Config{Timing: multiraft.Timing{LogRetentionBytes: 2000}})
	c.stopNode(3)
	for range 20 {
		c.writeValue(strings.Repeat("x", 100<<10))
		c.scheduler.Advance(200 * time.Millisecond)
	}
	c.stopNode(1)
	freeBytes := int64(6<<20 + 50<<10)
	c.restartWithDisk(3, &freeBytes)
	require.ErrorContains(t, c.tryRecover(1), "node 3 at host0003:7400 has 6 MiB of free disk space")
	require.Zero(t, c.getNode(2).ClusterMap().Generation)

	freeBytes = 1 << 30
	require.NoError(t, c.tryRecover(1))
	c.writeValue("new")
}

func TestRecoverRefusesALogThatIsBlockedOnAFullDisk(t *testing.T) {
	c := startCluster(t, 5, 1, Config{})
	c.restartWithDisk(2, new(int64(0)))
	c.scheduler.Advance(5 * time.Second)
	c.getNode(2).isSyncHung = true
	c.stopNode(5)
	c.scheduler.Advance(20 * time.Second)
	require.ErrorContains(t, c.tryRecover(5), "node 2 at host0002:7400 has 0 MiB of free disk space")
	require.False(t, c.getStatus().IsRecoveryUnfinished)
}

func TestCancelledRecoverNamesTheNodeThatHasNotAnswered(t *testing.T) {
	c := startCluster(t, 5, 1, Config{})
	c.getNode(2).isSyncHung = true
	c.stopNode(5)
	c.scheduler.Advance(20 * time.Second)
	run := c.startRecovery(generation.Config{}, 5)
	c.scheduler.Advance(10 * time.Second)
	run.Cancel(errRunCancelled)
	require.ErrorContains(t, run.err, "waiting for host0002:7400: the run was cancelled")
}
