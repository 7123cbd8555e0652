package blackbox

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// TestDegradationHistory is TestHistory with faults that need no operator although they are no clean
// outage of one node. Its updaters read nothing.
func TestDegradationHistory(t *testing.T) {
	t.Parallel()
	runScenario(t, scenario{
		clusterOptions: clusterOptions{network: newNetwork(t)}, listFaults: (*faultInjector).listDegradations,
		generateUpdate: generateWriteOnlyProgram, updaterCount: *updaterCount,
	})
}

func (f *faultInjector) listDegradations() []fault {
	return []fault{
		{"slow one node", f.slowNode},
		{"block a link of the oracle's leader", f.blockOracleLink},
		{"isolate one node", f.isolateNode},
		{"restart a node right after another's death", f.restartBeforeDemotion},
		{"restart a node after a dead one's demotion", f.restartAfterDemotion},
		{"revert a disk to a copy from the same process", f.revertDiskWithinProcess},
		{"damage the tables of one node", f.damageTables},
	}
}

// slowNode pauses a node for 90% of the time, in periods that are too short for an election.
func (f *faultInjector) slowNode() {
	n := f.chooseNodes(1)[0]
	for start := time.Now(); time.Since(start) < 2**maxOutage; time.Sleep(5 * time.Millisecond) {
		n.sendSignal(syscall.SIGSTOP)
		time.Sleep(45 * time.Millisecond)
		n.sendSignal(syscall.SIGCONT)
	}
}

func (f *faultInjector) blockOracleLink() {
	leader, nodes := f.findOracleLeader(f.members), f.chooseNodes(2)
	if nodes[1] != leader {
		nodes[0] = leader
	}
	defer f.network.isolateNodes(nodes[:1], nodes)()
	time.Sleep(*maxOutage)
}

func (f *faultInjector) isolateNode() {
	defer f.network.isolateNodes(f.chooseNodes(1), f.members)()
	f.sleepForOutage()
}

// revertDiskWithinProcess restores a snapshot of a running node's disk, and keeps its runtime directory.
// Meanwhile the writes since that snapshot are on a dead node, and a third node has missed them.
func (f *faultInjector) revertDiskWithinProcess() {
	nodes := f.chooseNodes(3)
	reverted, current := nodes[0], nodes[1]
	heal := f.network.isolateNodes(nodes[2:], f.members)
	staleCopy := reverted.copyRunningDisk()
	time.Sleep(*maxOutage)
	for _, n := range nodes {
		n.stop(syscall.SIGKILL)
	}
	heal()
	reverted.replaceDisk(staleCopy)
	f.startNodes([]*node{reverted, nodes[2]})
	time.Sleep(2 * *maxOutage)
	current.start(f.getEndpoints())
}

// damageTables inverts the middle byte of each large table of a node. In a small one, it might not be data.
func (f *faultInjector) damageTables() {
	const minTableSize = 16 << 10
	n := f.chooseNodes(1)[0]
	n.stop(syscall.SIGTERM)
	var damagedPaths []string
	requireNoError(f.t, filepath.WalkDir(n.dataDirectory, func(path string, _ fs.DirEntry, err error) error {
		if filepath.Ext(path) != ".sst" {
			return err
		}
		content, err := os.ReadFile(path)
		if len(content) < minTableSize {
			return err
		}
		content[len(content)/2] ^= 0xff
		damagedPaths = append(damagedPaths, path)
		return os.WriteFile(path, content, 0o600)
	}))
	n.start(f.getEndpoints())
	for _, path := range damagedPaths {
		waitUntil(f.t, "the node has replaced its damaged table", func() error {
			if _, err := os.Stat(path); err == nil {
				return fmt.Errorf("%s still exists", path)
			}
			return nil
		})
	}
}
