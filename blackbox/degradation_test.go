package blackbox

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/primakv/primakv"
)

// TestDegradationHistory is TestHistory with faults that need no operator although they are no clean
// outage of one node. Its updaters read nothing.
func TestDegradationHistory(t *testing.T) {
	t.Parallel()
	runScenario(t, scenario{
		network: newNetwork(t), listFaults: (*faultInjector).listDegradations, generateUpdate: generateWriteOnlyProgram, updaterCount: *updaterCount,
	})
}

func (f *faultInjector) listDegradations() []fault {
	return []fault{
		{"slow one node", f.slowNode},
		{"block a link of the oracle's leader", f.blockOracleLink},
		{"isolate one node", f.isolateNode},
		{"restart a node while another is dead", f.restartBesideDeadNode},
		{"revert a disk to a copy from the same process", f.revertDiskWithinProcess},
		{"damage a table", f.damageTable},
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

// restartBesideDeadNode requires every shard to serve before the dead node returns.
func (f *faultInjector) restartBesideDeadNode() {
	nodes := f.chooseNodes(2)
	nodes[0].stop(syscall.SIGKILL)
	f.sleepForOutage()
	nodes[1].stop([]syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}[f.random.IntN(2)])
	f.startNodes(nodes[1:])
	ctx, cancel := context.WithTimeout(f.t.Context(), livenessTimeout)
	defer cancel()
	if err := f.openClient().View(ctx, func(txn *primakv.Txn) error {
		return executeOperation(ctx, txn, &operation{Kind: scanKind, Key: "r/"})
	}); err != nil {
		f.t.Errorf("scan while %s is dead and %s has restarted: %v\n%s", nodes[0].address, nodes[1].address, err, f.run("status", "--all").stdout)
	}
	f.sleepForOutage()
	f.startNodes(nodes[:1])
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

// damageTable inverts one byte in a random table of a node, if it has any.
func (f *faultInjector) damageTable() {
	n := f.chooseNodes(1)[0]
	n.stop(syscall.SIGTERM)
	defer n.start(f.getEndpoints())
	var paths []string
	requireNoError(f.t, filepath.WalkDir(n.dataDirectory, func(path string, _ fs.DirEntry, err error) error {
		if filepath.Ext(path) == ".sst" {
			paths = append(paths, path)
		}
		return err
	}))
	if f.t.Logf("node %s has %d tables", n.address, len(paths)); len(paths) == 0 {
		return
	}
	path := paths[f.random.IntN(len(paths))]
	content, err := os.ReadFile(path)
	requireNoError(f.t, err)
	content[f.random.IntN(len(content))] ^= 0xff
	requireNoError(f.t, os.WriteFile(path, content, 0o600))
}
