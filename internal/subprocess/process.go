// Package subprocess starts child processes, reports their exit and stops them.
package subprocess

import (
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

// gracefulStopTimeout is the time between SIGTERM and SIGKILL in Terminate.
const gracefulStopTimeout = 10 * time.Second

// Process is a started command. It is safe for concurrent use.
type Process struct {
	Command *exec.Cmd // Its ProcessState is valid once Exited is closed.

	exited          chan struct{}
	isExitRequested atomic.Bool
}

// Start starts command. Unless command has its own SysProcAttr, Linux kills it when this process ends.
func Start(command *exec.Cmd) (*Process, error) {
	if command.SysProcAttr == nil {
		command.SysProcAttr = newProcessAttributes()
	}
	p := &Process{Command: command, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// Linux sends the parent-death signal when the forking thread ends, so the thread is held
		// for as long as the child runs.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		started <- err
		if err == nil {
			_ = command.Wait() // ProcessState holds the result.
			close(p.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// StartWithLog is like Start, and appends the standard output and standard error to logPath.
func StartWithLog(command *exec.Cmd, logPath string) (*Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	return Start(command)
}

// PID returns the process ID, also after the exit.
func (p *Process) PID() int { return p.Command.Process.Pid }

// Exited returns a channel that is closed once the process has exited and its output is copied.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// IsRunning reports whether Exited is still open. A paused process counts as running.
func (p *Process) IsRunning() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// IsExitRequested reports whether Kill or Terminate has been called.
func (p *Process) IsExitRequested() bool { return p.isExitRequested.Load() }

// Signal fails only if the process has exited.
func (p *Process) Signal(signal syscall.Signal) error { return p.Command.Process.Signal(signal) }

// Kill sends SIGKILL and returns once the process has exited.
func (p *Process) Kill() {
	p.isExitRequested.Store(true)
	_ = p.Signal(syscall.SIGKILL)
	<-p.exited
}

// Terminate returns once the process has exited, gracefully if it does so in gracefulStopTimeout.
func (p *Process) Terminate() {
	p.isExitRequested.Store(true)
	_ = p.Signal(syscall.SIGTERM)
	_ = p.Signal(syscall.SIGCONT) // A paused process would not handle SIGTERM.
	p.WaitOrKill(gracefulStopTimeout)
}

// WaitOrKill waits for the exit, and kills the process after timeout.
func (p *Process) WaitOrKill(timeout time.Duration) (wasKilled bool) {
	select {
	case <-p.exited:
		return false
	case <-time.After(timeout):
		p.Kill()
		return true
	}
}
