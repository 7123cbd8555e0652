package blackbox

import (
	"os"
	"syscall"
	"testing"
)

// TestDiskLossHistory is TestHistory with losses of state in sequence, during replica moves and
// during restarts of all nodes. Each loss is repaired before the next.
func TestDiskLossHistory(t *testing.T) {
	runScenario(t, scenario{listFaults: (*faultInjector).listDiskFaults, generateUpdate: generateUpdate, updaterCount: *updaterCount})
}

// TestGrowthHistory grows a cluster from two nodes under load, and then injects the faults of TestDiskLossHistory.
func TestGrowthHistory(t *testing.T) {
	runScenario(t, scenario{
		startsWithTwoNodes: true, listFaults: (*faultInjector).listDiskFaults, generateUpdate: generateUpdate, updaterCount: *updaterCount,
	})
}

func (f *faultInjector) listDiskFaults() []fault {
	return []fault{
		{"wipe every disk in sequence", f.wipeDisksInSequence},
		{"revert three disks in sequence", f.revertDisksInSequence},
		{"revert a disk to before its rebuild", f.revertRebuiltDisk},
		{"revert a disk to before a node's replacement", f.revertDiskAfterReplacement},
		{"wipe a disk during a replica move", f.wipeDiskDuringMove},
		{"kill all nodes and wipe one disk", f.wipeDiskDuringRestart},
		{"kill all nodes and revert one disk", f.revertDiskDuringRestart},
	}
}

// growCluster adds one node at a time until the cluster has nodeCount.
func (f *faultInjector) growCluster(nodeCount int) {
	for len(f.members) < nodeCount {
		f.addMember().start(f.getEndpoints())
		f.sleepForOutage()
	}
	f.waitUntilHealthy()
}

func (f *faultInjector) wipeDisksInSequence() {
	for _, n := range f.chooseNodes(len(f.members)) {
		f.wipeDiskOf(n)
		f.waitUntilHealthy()
	}
}

// revertDisksInSequence takes all copies first, so each later copy predates the rebuilds of the earlier nodes.
func (f *faultInjector) revertDisksInSequence() {
	nodes := f.chooseNodes(3)
	var staleCopies []string
	for _, n := range nodes {
		staleCopies = append(staleCopies, f.takeDiskCopy(n))
	}
	for index, n := range nodes {
		f.restartOnCopy(n, staleCopies[index])
		f.waitUntilHealthy()
	}
}

func (f *faultInjector) revertRebuiltDisk() {
	n := f.chooseNodes(1)[0]
	staleCopy := f.takeDiskCopy(n)
	f.wipeDiskOf(n)
	f.waitUntilHealthy()
	f.restartOnCopy(n, staleCopy)
}

func (f *faultInjector) revertDiskAfterReplacement() {
	nodes := f.chooseNodes(2)
	staleCopy := f.takeDiskCopy(nodes[0])
	f.addMember().start(f.getEndpoints())
	f.waitUntilHealthy()
	f.removeNode(nodes[1])
	f.waitUntilHealthy()
	f.restartOnCopy(nodes[0], staleCopy)
}

func (f *faultInjector) wipeDiskDuringMove() {
	nodes := f.chooseNodes(2)
	f.addMember().start(f.getEndpoints())
	f.sleepForOutage()
	f.wipeDiskOf(nodes[0])
	f.waitUntilHealthy()
	f.removeNode(nodes[1])
}

func (f *faultInjector) wipeDiskDuringRestart() {
	f.killAllNodes()
	requireNoError(f.t, os.RemoveAll(f.chooseNodes(1)[0].dataDirectory))
	f.sleepForOutage()
	f.startNodes(f.members)
}

func (f *faultInjector) revertDiskDuringRestart() {
	n := f.chooseNodes(1)[0]
	staleCopy := f.takeDiskCopy(n)
	f.sleepForOutage()
	f.killAllNodes()
	n.replaceDisk(staleCopy)
	f.startNodes(f.members)
}

func (f *faultInjector) killAllNodes() {
	for _, n := range f.members {
		n.stop(syscall.SIGKILL)
	}
}
