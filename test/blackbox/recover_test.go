package blackbox

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/test/slowtest"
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

// TestRecoverHistory begins after a recovery that has lost writes. The dead node returns under load, with those writes.
func TestRecoverHistory(t *testing.T) {
	slowtest.Require(t)
	runScenario(t, scenario{
		prepare: (*faultInjector).recoverLaggingNode, listFaults: (*faultInjector).listRecoverFaults,
		generateUpdate: generateUpdate, updaterCount: *updaterCount,
	})
}

func (f *faultInjector) recoverLaggingNode() (startDeadNode func()) {
	nodes := f.chooseNodes(3)
	lagging, dead, wiped := nodes[0], nodes[1], nodes[2]
	lagging.stop(syscall.SIGKILL)
	client := f.openClient()
	for range 30 {
		requireNoError(f.t, deleteUnusedKeys(f.t.Context(), client))
	}
	dead.stop(syscall.SIGKILL)
	wiped.stop(syscall.SIGKILL)
	requireNoError(f.t, os.RemoveAll(wiped.dataDirectory))
	time.Sleep(time.Second) // No leader may count on the dead node for the removal of the wiped one.
	wiped.start(f.getEndpoints())
	lagging.start(f.getEndpoints())
	f.recoverNodesExcept(dead)
	return func() {
		f.sleepForOutage()
		dead.start(f.getEndpoints())
		f.waitUntilHealthy()
	}
}

func (f *faultInjector) listRecoverFaults() []fault {
	return []fault{
		{"recover a rebooted node while another is dead", f.recoverRebootedNode},
		{"kill one node", func() { f.restartNodes(f.chooseNodes(1), syscall.SIGKILL) }},
		{"terminate one node", func() { f.restartNodes(f.chooseNodes(1), syscall.SIGTERM) }},
	}
}

// recoverRebootedNode loses no disk, so it may lose no write.
func (f *faultInjector) recoverRebootedNode() {
	nodes := f.chooseNodes(2)
	dead, rebooted := nodes[0], nodes[1]
	dead.stop(syscall.SIGKILL)
	rebooted.stop(syscall.SIGKILL)
	rebooted.simulateReboot()
	rebooted.start(f.getEndpoints())
	f.recoverNodesExcept(dead)
	f.sleepForOutage()
	dead.start(f.getEndpoints())
}

// recoverNodesExcept recovers each node but dead until every shard commits. The command changes nothing on a
// leader that has not yet noticed the loss of its quorum, so it may have to be repeated.
func (f *faultInjector) recoverNodesExcept(dead *node) {
	client := f.openClient()
	waitUntil(f.t, "every shard commits", func() error {
		for _, n := range f.members {
			if n != dead {
				f.mustRun("recover", "--node", n.address, "--yes", "--timeout", "100s")
			}
		}
		ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Second)
		defer cancel()
		if err := deleteUnusedKeys(ctx, client); err != nil {
			return fmt.Errorf("%w\n%s", err, f.run("status").stdout)
		}
		return nil
	})
}

// deleteUnusedKeys commits on every shard, and changes no value of the history.
func deleteUnusedKeys(ctx context.Context, client *primakv.Client) error {
	return client.Update(ctx, func(txn *primakv.Txn) (err error) {
		for index := range 100 {
			err = errors.Join(err, txn.Delete(fmt.Append(nil, "unused/", index)))
		}
		return err
	})
}
