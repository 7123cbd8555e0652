package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/primakv/primakv/internal/subprocess"
)

const (
	replicaCount = 3
	portCount    = 2 * replicaCount // An etcd member has two.
	pidFileName  = "pids"
	startTimeout = 2 * time.Minute
	stopTimeout  = 15 * time.Second
)

// serverGroup owns the directory and the processes of one store.
type serverGroup struct {
	directory  string
	cpuList    string
	basePort   int
	credential *syscall.Credential // The user of later commands, or nil for this process's.
	servers    []*server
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
	process, err := subprocess.StartWithLog(g.newCommand(context.Background(), arguments...), filepath.Join(g.directory, name+".log"))
	if err != nil {
		return err
	}
	g.servers = append(g.servers, &server{name, process})
	return g.appendToFile(pidFileName, fmt.Sprintln(process.PID()))
}

func (g *serverGroup) appendToFile(name, text string) error {
	file, err := os.OpenFile(filepath.Join(g.directory, name), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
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

// stopAll sends SIGINT, and SIGKILL after stopTimeout. A signal fails only if its server has exited.
func (g *serverGroup) stopAll() {
	deadline := time.Now().Add(stopTimeout)
	for _, server := range g.servers {
		_ = server.process.Signal(syscall.SIGINT)
	}
	for _, server := range g.servers {
		server.process.WaitOrKill(time.Until(deadline))
	}
}
