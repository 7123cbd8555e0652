package blackbox

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/primakv/primakv/test/knownbug"
	"github.com/primakv/primakv/test/slowtest"
)

// TestOldDiskWithItsMarkerIsNotTrusted is TestOldDiskIsNotTrusted for a snapshot of a virtual machine with its
// memory, which also restores the runtime directory and the boot ID. The lagging node stops at once, so it knows of no later state.
func TestOldDiskWithItsMarkerIsNotTrusted(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	c := startCluster(t, 3, 1)
	current, reverted, lagging := c.members[0], c.members[1], c.members[2]
	c.mustRun("put", "key", "old")
	restoreHost := reverted.copyHost()

	lagging.stop(syscall.SIGTERM)
	c.mustRun("put", "key", "new", "--timeout", "100s", "--endpoints", current.address)
	current.stop(syscall.SIGKILL)
	restoreHost()
	reverted.start(c.getEndpoints())
	lagging.start(c.getEndpoints())
	knownbug.ExpectRace(t, c.checkNewValue())
}

// The emptied node's former host and the dead node form a majority that knows nothing of the recovery.
func TestFormerHostAndDeadNodeServeNoStateFromBeforeRecover(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	c := startCluster(t, 3, 1)
	recovered, moved, dead := c.members[0], c.members[1], c.members[2]
	c.mustRun("put", "key", "old")
	dead.stop(syscall.SIGKILL)
	restoreHost := moved.copyHost()
	moved.replaceDisk(t.TempDir())
	moved.simulateReboot()
	moved.start(c.getEndpoints())
	waitUntil(t, "the shard is recovered", func() error {
		c.run("recover", "--node", recovered.address, "--yes")
		if result := c.run("put", "key", "new"); result.exitCode != 0 {
			return errors.New(result.stderr)
		}
		return nil
	})
	recovered.stop(syscall.SIGKILL)
	restoreHost()
	moved.start(c.getEndpoints())
	dead.start(c.getEndpoints())
	knownbug.ExpectRace(t, c.checkNewValue())
}

// copyHost copies the running node's marker and disk. restore kills the node and puts both back.
func (n *node) copyHost() (restore func()) {
	staleMarker := n.getRuntimeDirectory() + ".old"
	requireNoError(n.t, os.CopyFS(staleMarker, os.DirFS(n.getRuntimeDirectory())))
	staleCopy := n.copyRunningDisk()
	return func() {
		n.replaceDisk(staleCopy)
		n.simulateReboot()
		requireNoError(n.t, os.Rename(staleMarker, n.getRuntimeDirectory()))
	}
}

// checkNewValue accepts an outage.
func (c *cluster) checkNewValue() error {
	if result := c.run("get", "key", "--timeout", "10s"); result.exitCode != 4 && result.stdout != "new" {
		return fmt.Errorf("get returned %+v after an acknowledged put of %q", result, "new")
	}
	return nil
}
