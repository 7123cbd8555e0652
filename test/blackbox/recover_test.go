package blackbox

import (
	"errors"
	"syscall"
	"testing"
)

// TestOldDiskIsNotTrusted leaves the only current copy of a write on a dead node. The other two
// nodes are a majority, but must not answer without that write.
func TestOldDiskIsNotTrusted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	current, reverted, lagging := c.members[0], c.members[1], c.members[2]
	c.mustRun("put", "key", "old")
	staleCopy := reverted.copyDisk()
	reverted.start(c.getEndpoints())
	c.waitUntilHealthy()

	lagging.sendSignal(syscall.SIGSTOP)
	c.mustRun("put", "key", "new", "--timeout", "100s", "--endpoints", current.address)
	current.stop(syscall.SIGKILL)
	reverted.replaceDisk(staleCopy)
	reverted.start(c.getEndpoints())
	lagging.sendSignal(syscall.SIGCONT)
	if result := c.run("get", "key", "--timeout", "4s"); result.exitCode != 4 {
		t.Errorf("get returned %+v, expected exit code 4", result)
	}

	current.start(c.getEndpoints())
	c.waitUntilHealthy()
	if result := c.run("get", "key"); result.stdout != "new" {
		t.Errorf("get returned %+v, expected %q", result, "new")
	}
}

// TestRecover reboots one node while another is dead, and then declares its disk current.
func TestRecover(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	dead, restarted := c.members[0], c.members[1]
	c.mustRun("put", "key", "value")
	dead.stop(syscall.SIGKILL)
	restarted.stop(syscall.SIGKILL)
	restarted.simulateReboot()
	restarted.start(c.getEndpoints())
	var result commandResult
	waitUntil(t, "the restarted node answers", func() error {
		if result = c.run("recover", "--node", restarted.address); result.exitCode == 4 {
			return errors.New(result.stderr)
		}
		return nil
	})
	if result.exitCode != 2 {
		t.Errorf("recover without --yes returned %+v, expected exit code 2", result)
	}
	c.mustRun("recover", "--node", restarted.address, "--yes")
	if result := c.run("get", "key", "--timeout", "100s"); result.stdout != "value" {
		t.Errorf("get returned %+v, expected %q", result, "value")
	}
}
