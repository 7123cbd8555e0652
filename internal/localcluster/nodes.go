package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/primakv/primakv/internal/durable"
	"github.com/primakv/primakv/internal/subprocess"
)

// maxJoinAddresses keeps the join list, and so the connections of a starting node, independent of
// the cluster's size.
const maxJoinAddresses = 3

var errStopped = errors.New("the local cluster is stopped")

// NodeDirectory returns the data directory of a node.
func (c *Cluster) NodeDirectory(index int) string {
	return filepath.Join(c.config.DataDirectory, fmt.Sprintf("node-%d", index+1))
}

// LogPath returns the file to which all processes of a node append their output.
func (c *Cluster) LogPath(index int) string { return c.NodeDirectory(index) + ".log" }

// PID returns the ID of a node's latest process, which may have exited.
func (c *Cluster) PID(index int) int { return c.getProcess(index).PID() }

// IsRunning reports whether a node has a process, paused or not.
func (c *Cluster) IsRunning(index int) bool { return c.getProcess(index).IsRunning() }

// Kill sends SIGKILL to a node and waits until it has exited. It fails if the node was not running.
func (c *Cluster) Kill(index int) error { return c.endNode(index, (*subprocess.Process).Kill) }

// StopNode stops a node gracefully and waits until it has exited. It fails if the node was not running.
func (c *Cluster) StopNode(index int) error { return c.endNode(index, (*subprocess.Process).Terminate) }

// Pause freezes a node with SIGSTOP.
func (c *Cluster) Pause(index int) error { return c.signalNode(index, syscall.SIGSTOP) }

// Resume continues a paused node.
func (c *Cluster) Resume(index int) error { return c.signalNode(index, syscall.SIGCONT) }

// Restart starts a new process for a node, after a graceful stop if it still runs. It does not wait
// until the node serves.
func (c *Cluster) Restart(index int) error {
	c.getProcess(index).Terminate()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.processes[index].IsRunning() {
		return fmt.Errorf("node %d was restarted concurrently", index+1)
	}
	process, err := c.startNode(index)
	if err != nil {
		return err
	}
	c.processes[index] = process
	return c.writePIDs()
}

// SetExecutable replaces Config.Executable for the later processes of a node.
func (c *Cluster) SetExecutable(index int, executable string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.executables == nil {
		c.executables = map[int]string{}
	}
	c.executables[index] = executable
}

// AddNode starts a node with an empty data directory and returns its index. It does not wait until
// the node has joined.
func (c *Cluster) AddNode() (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := len(c.manifest.Nodes)
	if err := c.manifest.addNodes(1, c.config, &c.ports); err != nil {
		return 0, err
	}
	process, err := c.startNode(index)
	if err != nil {
		c.manifest.Nodes = c.manifest.Nodes[:index]
		return 0, err
	}
	c.processes = append(c.processes, process)
	return index, errors.Join(c.manifest.save(c.config.DataDirectory), c.writePIDs())
}

func (c *Cluster) getProcess(index int) *subprocess.Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.processes[index]
}

func (c *Cluster) endNode(index int, end func(*subprocess.Process)) error {
	process := c.getProcess(index)
	if !process.IsRunning() {
		return c.describeExit(index, process)
	}
	end(process)
	return nil
}

func (c *Cluster) signalNode(index int, signal syscall.Signal) error {
	if err := c.getProcess(index).Signal(signal); err != nil {
		return fmt.Errorf("send signal %q to node %d: %w", signal, index+1, err)
	}
	return nil
}

// startNode requires c.mutex.
func (c *Cluster) startNode(index int) (*subprocess.Process, error) {
	if c.stopped {
		return nil, errStopped
	}
	endpoints := c.manifest.listEndpoints()
	arguments := append([]string{
		"server",
		"--data-dir", c.NodeDirectory(index),
		"--listen", c.manifest.Nodes[index].Listen,
		"--advertise", endpoints[index],
		"--join", strings.Join(endpoints[:min(len(endpoints), maxJoinAddresses)], ","),
	}, c.config.ServerArguments...)
	if c.config.GetNodeArguments != nil {
		arguments = append(arguments, c.config.GetNodeArguments(index)...)
	}
	command := exec.Command(cmp.Or(c.executables[index], c.config.Executable), arguments...)
	command.Env = buildEnvironment(len(endpoints))
	process, err := subprocess.StartWithLog(command, c.LogPath(index))
	if err != nil {
		return nil, fmt.Errorf("start node %d: %w", index+1, err)
	}
	if c.config.OnExit != nil {
		go func() {
			<-process.Exited()
			if !process.IsExitRequested() {
				c.config.OnExit(index, c.describeExit(index, process))
			}
		}()
	}
	return process, nil
}

// buildEnvironment returns the environment of a node. It omits the PRIMAKV_ variables, so that the
// command line alone configures the node.
func buildEnvironment(nodeCount int) []string {
	environment := slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "PRIMAKV_") })
	// A node's threads, event loops and allocator caches grow with GOMAXPROCS, so each gets only twice
	// its share of the CPUs. A thread also occupies a processor while it waits for the disk or for a CPU.
	if os.Getenv("GOMAXPROCS") == "" {
		share := (runtime.GOMAXPROCS(0) + nodeCount - 1) / nodeCount
		environment = append(environment, fmt.Sprintf("GOMAXPROCS=%d", 2*share))
	}
	return environment
}

// describeExit requires that process has exited.
func (c *Cluster) describeExit(index int, process *subprocess.Process) error {
	description := fmt.Sprintf("node %d (pid %d) exited with %s; its log is %s", index+1, process.PID(), process.Command.ProcessState, c.LogPath(index))
	if process.Command.ProcessState.ExitCode() > 0 {
		description += ", which ends with: " + readLastLine(c.LogPath(index))
	}
	return errors.New(description)
}

func (c *Cluster) pidsPath() string { return filepath.Join(c.config.DataDirectory, "pids") }

// writePIDs requires c.mutex.
func (c *Cluster) writePIDs() error {
	var content []byte
	for _, process := range c.processes {
		content = fmt.Appendln(content, process.PID())
	}
	return durable.WriteFile(vfs.Default, c.pidsPath(), content)
}
