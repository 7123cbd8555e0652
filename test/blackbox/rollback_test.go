package blackbox

import (
	"syscall"
	"testing"
	"time"

	"github.com/primakv/primakv/test/slowtest"
)

// Unlike in TestOldDiskWithItsMarkerIsNotTrusted, the lagging node has run for a while after the snapshot.
func TestOldDiskWithItsMarkerIsNotTrustedByANodeThatSawALaterState(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	c := startCluster(t, 3, 1)
	current, reverted, lagging := c.members[0], c.members[1], c.members[2]
	c.mustRun("put", "key", "old")
	restoreHost := reverted.copyHost()
	// No interface shows that a heartbeat has followed a write, so this allows for 30 heartbeats.
	for range 30 {
		c.mustRun("put", "key", "old", "--timeout", "100s")
		time.Sleep(100 * time.Millisecond)
	}
	c.waitUntilHealthy()

	lagging.stop(syscall.SIGTERM)
	c.mustRun("put", "key", "new", "--timeout", "100s", "--endpoints", current.address)
	current.stop(syscall.SIGKILL)
	restoreHost()
	reverted.start(c.getEndpoints())
	lagging.start(c.getEndpoints())
	requireNoError(t, c.checkNewValue())

	current.start(c.getEndpoints())
	c.waitUntilHealthy()
	if result := c.run("get", "key", "--timeout", "100s"); result.stdout != "new" {
		t.Errorf("get returned %+v, expected %q", result, "new")
	}
}
