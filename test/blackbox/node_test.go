package blackbox

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// node is one "primakv server" process, across its restarts.
type node struct {
	t             *testing.T
	address       string
	listenAddress string // Differs from address if a proxy listens there.
	dataDirectory string
	command       *exec.Cmd
	exited        chan struct{} // nil while the node is stopped.

	certificateDirectory string // Empty without TLS.
}

func (n *node) getLogPath() string { return n.dataDirectory + ".log" }

func (n *node) start(joinAddresses []string) {
	logFile, err := os.OpenFile(n.getLogPath(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	requireNoError(n.t, err)
	defer logFile.Close()
	command := exec.Command(*binaryPath, "server", "--data-dir", n.dataDirectory, "--listen", n.listenAddress, "--advertise", n.address,
		"--join", strings.Join(joinAddresses, ","), "--memory-limit", *memoryLimit, "--runtime-dir", n.getRuntimeDirectory(), "--cert-dir", n.certificateDirectory)
	command.Env, command.Stderr = []string{}, logFile
	requireNoError(n.t, command.Start())
	exited := make(chan struct{})
	n.command, n.exited = command, exited
	go func() {
		_ = command.Wait() // Most exits are caused by a signal.
		close(exited)
	}()
}

func (n *node) getRuntimeDirectory() string { return n.dataDirectory + ".runtime" }

// simulateReboot makes the stopped node lose what it keeps outside its data directory.
// That includes the commit marker, as in a new container.
func (n *node) simulateReboot() {
	paths, err := filepath.Glob(fmt.Sprintf("/var/tmp/primakv-%d/marker-*-%08x-commits", os.Geteuid(), crc32.ChecksumIEEE([]byte(n.getRuntimeDirectory()))))
	requireNoError(n.t, err)
	for _, path := range append(paths, n.getRuntimeDirectory()) {
		requireNoError(n.t, os.RemoveAll(path))
	}
}

// sendSignal fails the test if the process has exited by itself.
func (n *node) sendSignal(signal syscall.Signal) {
	if err := n.command.Process.Signal(signal); err != nil {
		<-n.exited
		n.t.Errorf("node %s exited unexpectedly (%v), see %s", n.address, n.command.ProcessState, n.getLogPath())
	}
}

func (n *node) stop(signal syscall.Signal) {
	if n.exited == nil {
		return
	}
	n.sendSignal(signal)
	waitUntil(n.t, "node "+n.address+" exits", func() error {
		select {
		case <-n.exited:
			return nil
		default:
			return fmt.Errorf("still running after signal %q", signal)
		}
	})
	n.exited = nil
}

// copyDisk kills the node and returns the path of a copy of its data directory.
func (n *node) copyDisk() string {
	n.stop(syscall.SIGKILL)
	path := n.dataDirectory + ".old"
	requireNoError(n.t, os.CopyFS(path, os.DirFS(n.dataDirectory)))
	return path
}

// copyRunningDisk is copyDisk, but only pauses the node.
func (n *node) copyRunningDisk() string {
	n.sendSignal(syscall.SIGSTOP)
	defer n.sendSignal(syscall.SIGCONT)
	path := n.dataDirectory + ".old"
	waitUntil(n.t, "the node removes no file during the copy", func() error {
		return errors.Join(os.RemoveAll(path), os.CopyFS(path, os.DirFS(n.dataDirectory)))
	})
	return path
}

// replaceDisk kills the node and moves path over its data directory.
func (n *node) replaceDisk(path string) {
	n.stop(syscall.SIGKILL)
	requireNoError(n.t, os.RemoveAll(n.dataDirectory))
	requireNoError(n.t, os.Rename(path, n.dataDirectory))
}

// checkLog fails the test if any run of the node reported a crash, a data race or an invariant violation.
func (n *node) checkLog() {
	content, err := os.ReadFile(n.getLogPath())
	requireNoError(n.t, err)
	for _, message := range []string{"leadership of an overloaded replica", "this node is slow", "is_repair=true"} {
		if count := strings.Count(string(content), message); count > 0 {
			n.t.Logf("node %s logged %q %d times", n.address, message, count)
		}
	}
	for line := range strings.Lines(string(content)) {
		if strings.HasPrefix(line, "panic:") || strings.HasPrefix(line, "fatal error:") || strings.HasPrefix(line, "WARNING: DATA RACE") ||
			strings.Contains(strings.ToLower(line), "invariant") {
			n.t.Errorf("%s: %s", n.getLogPath(), line)
			return
		}
	}
}
