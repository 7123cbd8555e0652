package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/primakv/primakv/internal/subprocess"
)

const (
	replicaCount = 3
	portCount    = 16 // RabbitMQ needs the most.
	pidFileName  = "pids"
	startTimeout = 2 * time.Minute
	stopTimeout  = 15 * time.Second
)

// serverGroup owns the directory and the processes of one store.
type serverGroup struct {
	directory     string
	cpuList       string
	basePort      int
	credential    *syscall.Credential // The user of later commands, or nil for this process's.
	servers       []*server
	clientClosers []func()
}

type server struct {
	name    string
	process *subprocess.Process
}

// newServerGroup refuses a port that is in use, so that no other program's server is written to.
func newServerGroup(c *config, storeName string) (*serverGroup, error) {
	group := &serverGroup{cpuList: c.serverCPUs, basePort: c.basePort}
	for index := range portCount {
		listener, err := net.Listen("tcp", group.getAddress(index))
		if err != nil {
			return nil, fmt.Errorf("-base-port %d: %w", c.basePort, err)
		}
		listener.Close()
	}
	parent, err := filepath.Abs(c.dataDirectory)
	if err == nil {
		group.directory, err = os.MkdirTemp(parent, "peers-"+storeName+"-")
	}
	return group, err
}

// runWithServers calls measure with a new group, and stops the group. It keeps the directory after a failure.
func runWithServers(ctx context.Context, c *config, storeName string, measure func(*serverGroup) error) error {
	servers, err := newServerGroup(c, storeName)
	if err != nil {
		return err
	}
	log.Printf("%s: starting in %s", storeName, servers.directory)
	err = measure(servers)
	if servers.stopAll(); err != nil && ctx.Err() == nil {
		return fmt.Errorf("%s: %w (logs and data are in %s)", storeName, err, servers.directory)
	}
	return errors.Join(err, os.RemoveAll(servers.directory))
}

// addClient makes stopAll call closeClient before it stops the servers.
func (g *serverGroup) addClient(closeClient func()) {
	g.clientClosers = append(g.clientClosers, closeClient)
}

// listCPUs returns the distinct CPUs of this process and of the started servers.
func (g *serverGroup) listCPUs() (cpus []uint64, err error) {
	for _, pid := range []int{os.Getpid(), g.servers[0].process.PID()} {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return nil, err
		}
		status, err := process.NewStatus()
		if err != nil {
			return nil, err
		}
		cpus = append(cpus, status.CpusAllowedList...)
	}
	slices.Sort(cpus)
	return slices.Compact(cpus), nil
}

func formatNodeName(index int) string { return fmt.Sprint("node", index) }

func (g *serverGroup) getPath(name string) string { return filepath.Join(g.directory, name) }

func (g *serverGroup) getAddress(index int) string {
	return fmt.Sprintf("127.0.0.1:%d", g.basePort+index)
}

func (g *serverGroup) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, "taskset", append([]string{"-c", g.cpuList}, arguments...)...)
	command.Dir = g.directory
	command.SysProcAttr = &syscall.SysProcAttr{Credential: g.credential, Pdeathsig: syscall.SIGINT}
	return command
}

// runCommand runs a setup program in the group's directory.
func (g *serverGroup) runCommand(ctx context.Context, arguments ...string) error {
	if output, err := g.newCommand(ctx, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", arguments[0], err, output)
	}
	return nil
}

// startServer starts a program in the group's directory, with its output in name.log.
func (g *serverGroup) startServer(name string, arguments ...string) error {
	process, err := subprocess.StartWithLog(g.newCommand(context.Background(), arguments...), g.getPath(name+".log"))
	if err != nil {
		return err
	}
	g.servers = append(g.servers, &server{name, process})
	return g.appendToFile(pidFileName, fmt.Sprintln(process.PID()))
}

func (g *serverGroup) appendToFile(name, text string) error {
	file, err := os.OpenFile(g.getPath(name), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, err = file.WriteString(text)
	return errors.Join(err, file.Close())
}

// waitUntilReady repeats probe until it succeeds, a server exits or startTimeout elapses.
func (g *serverGroup) waitUntilReady(ctx context.Context, probe func(context.Context) error) error {
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(100 * time.Millisecond) {
		probeCtx, cancel := context.WithTimeout(ctx, 2*time.Second)
		err := probe(probeCtx)
		cancel()
		for _, server := range g.servers {
			if !server.process.IsRunning() {
				return fmt.Errorf("server %s exited", server.name)
			}
		}
		if err == nil {
			return nil
		}
		if ctx.Err() != nil || time.Now().After(deadline) {
			return fmt.Errorf("servers are not ready: %w", err)
		}
	}
}

// waitForLog waits until the output of serverName contains text. A newline also matches its beginning.
func (g *serverGroup) waitForLog(ctx context.Context, serverName, text string) error {
	return g.waitUntilReady(ctx, func(context.Context) error {
		output, err := os.ReadFile(g.getPath(serverName + ".log"))
		if err == nil && !strings.Contains("\n"+string(output), text) {
			return fmt.Errorf("server %s has not printed %q", serverName, text)
		}
		return err
	})
}

// stopAll sends SIGINT, and SIGKILL after stopTimeout. A signal fails only if its server has exited.
func (g *serverGroup) stopAll() {
	for _, closeClient := range g.clientClosers {
		closeClient()
	}
	deadline := time.Now().Add(stopTimeout)
	for _, server := range g.servers {
		_ = server.process.Signal(syscall.SIGINT)
	}
	for _, server := range g.servers {
		server.process.WaitOrKill(time.Until(deadline))
	}
}
