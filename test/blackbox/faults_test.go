package blackbox

import (
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/primakv/primakv/test/slowtest"
)

// faultInjector applies one fault at a time to a healthy cluster, and then undoes it.
type faultInjector struct {
	*cluster
	random *rand.Rand
}

type fault struct {
	name   string
	inject func()
}

func (f *faultInjector) listNodeFaults() []fault {
	return []fault{
		{"kill one node", func() { f.restartNodes(f.chooseNodes(1), syscall.SIGKILL) }},
		{"kill two nodes", func() { f.restartNodes(f.chooseNodes(2), syscall.SIGKILL) }},
		{"kill all nodes", func() { f.restartNodes(f.chooseNodes(len(f.members)), syscall.SIGKILL) }},
		{"terminate one node", func() { f.restartNodes(f.chooseNodes(1), syscall.SIGTERM) }},
		{"pause one node", func() { f.pauseNodes(f.chooseNodes(1)) }},
		{"pause two nodes", func() { f.pauseNodes(f.chooseNodes(2)) }},
		{"wipe one disk", f.wipeDisk},
		{"revert one disk", f.revertDisk},
		{"add and drain a node", f.replaceLiveNode},
		{"replace a dead node", f.replaceDeadNode},
	}
}

// injectFaults applies all faults in random order, repeatedly, until duration has passed. With the slow tests, it
// applies each at least once, so that the machine's speed does not decide which faults run.
func (f *faultInjector) injectFaults(faults []fault, duration time.Duration) {
	for start, isFirstPass := time.Now(), true; ; isFirstPass = false {
		for _, index := range f.random.Perm(len(faults)) {
			if time.Since(start) > duration && (!isFirstPass || !slowtest.IsEnabled()) {
				return
			}
			f.t.Logf("%s: %s", time.Now().Format("15:04:05.000"), faults[index].name)
			faults[index].inject()
			f.waitUntilHealthy()
			time.Sleep(500 * time.Millisecond)
		}
	}
}

func (f *faultInjector) chooseNodes(count int) (nodes []*node) {
	for _, index := range f.random.Perm(len(f.members))[:count] {
		nodes = append(nodes, f.members[index])
	}
	return nodes
}

func (f *faultInjector) sleepForOutage() {
	time.Sleep(time.Duration(f.random.Int64N(int64(*maxOutage))))
}

func (f *faultInjector) restartNodes(nodes []*node, signal syscall.Signal) {
	for _, n := range nodes {
		n.stop(signal)
		if f.random.IntN(2) == 0 {
			n.simulateReboot()
		}
	}
	f.sleepForOutage()
	f.startNodes(nodes)
}

func (f *faultInjector) pauseNodes(nodes []*node) {
	for _, n := range nodes {
		n.sendSignal(syscall.SIGSTOP)
	}
	f.sleepForOutage()
	for _, n := range nodes {
		n.sendSignal(syscall.SIGCONT)
	}
}

func (f *faultInjector) wipeDisk() { f.wipeDiskOf(f.chooseNodes(1)[0]) }

func (f *faultInjector) wipeDiskOf(n *node) {
	n.stop(syscall.SIGKILL)
	requireNoError(f.t, os.RemoveAll(n.dataDirectory))
	f.sleepForOutage()
	n.start(f.getEndpoints())
}

// revertDisk restarts a node on a stale copy of its data directory.
func (f *faultInjector) revertDisk() {
	n := f.chooseNodes(1)[0]
	f.restartOnCopy(n, f.takeDiskCopy(n))
}

// takeDiskCopy restarts n and returns the path of a copy of its data directory.
func (f *faultInjector) takeDiskCopy(n *node) string {
	staleCopy := n.copyDisk()
	n.start(f.getEndpoints())
	f.waitUntilHealthy()
	return staleCopy
}

func (f *faultInjector) restartOnCopy(n *node, staleCopy string) {
	f.sleepForOutage()
	n.replaceDisk(staleCopy)
	n.start(f.getEndpoints())
}

func (f *faultInjector) replaceLiveNode() {
	n := f.chooseNodes(1)[0]
	f.addMember().start(f.getEndpoints())
	f.waitUntilHealthy()
	f.mustRun("node", "drain", n.address)
	f.removeNode(n)
}

func (f *faultInjector) replaceDeadNode() {
	n := f.chooseNodes(1)[0]
	f.addMember().start(f.getEndpoints())
	f.waitUntilHealthy()
	n.stop(syscall.SIGKILL)
	f.removeNode(n)
}

func (f *faultInjector) removeNode(n *node) {
	f.mustRun("node", "remove", n.address)
	f.setMembers(slices.DeleteFunc(f.members, func(member *node) bool { return member == n }))
	n.stop(syscall.SIGKILL)
}
