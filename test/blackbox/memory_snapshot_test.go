package blackbox

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/primakv/primakv/test/knownbug"
	"github.com/primakv/primakv/test/slowtest"
)

// TestOldDiskWithItsMarkerIsNotTrusted is TestOldDiskIsNotTrusted for a snapshot of a virtual machine with its
// memory, which also restores the runtime directory and the boot ID.
func TestOldDiskWithItsMarkerIsNotTrusted(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	c := startCluster(t, 3, 1)
	current, reverted, lagging := c.members[0], c.members[1], c.members[2]
	c.mustRun("put", "key", "old")
	staleMarker := reverted.getRuntimeDirectory() + ".old"
	requireNoError(t, os.CopyFS(staleMarker, os.DirFS(reverted.getRuntimeDirectory())))
	requireNoError(t, os.Chmod(staleMarker, 0o700))
	staleCopy := reverted.copyRunningDisk()

	lagging.stop(syscall.SIGTERM)
	c.mustRun("put", "key", "new", "--timeout", "100s", "--endpoints", current.address)
	current.stop(syscall.SIGKILL)
	reverted.replaceDisk(staleCopy)
	reverted.simulateReboot()
	requireNoError(t, os.Rename(staleMarker, reverted.getRuntimeDirectory()))
	reverted.start(c.getEndpoints())
	lagging.start(c.getEndpoints())

	var violation error
	if result := c.run("get", "key", "--timeout", "10s"); result.exitCode != 4 && result.stdout != "new" {
		violation = fmt.Errorf("get returned %+v after an acknowledged put of %q", result, "new")
	}
	knownbug.ExpectRace(t, violation)
}
