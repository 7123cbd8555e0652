package localcluster

import (
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

// gracefulStopTimeout is the time between SIGTERM and SIGKILL.
const gracefulStopTimeout = 10 * time.Second

// process is one run of a node.
type process struct {
	command       *exec.Cmd
	exited        chan struct{} // Closed once command.ProcessState is set.
	exitRequested atomic.Bool
}

func startProcess(executable string, arguments, environment []string, logPath string) (*process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(executable, arguments...)
	command.Env, command.Stdout, command.Stderr = environment, logFile, logFile
	command.SysProcAttr = newProcessAttributes()

	p := &process{command: command, exited: make(chan struct{})}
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

func (p *process) pid() int { return p.command.Process.Pid }

func (p *process) isRunning() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// signal fails only if the process has exited.
func (p *process) signal(signal syscall.Signal) error { return p.command.Process.Signal(signal) }

// kill returns once the process has exited.
func (p *process) kill() {
	p.exitRequested.Store(true)
	_ = p.signal(syscall.SIGKILL)
	<-p.exited
}

// terminate returns once the process has exited, gracefully if it does so in gracefulStopTimeout.
func (p *process) terminate() {
	p.exitRequested.Store(true)
	_ = p.signal(syscall.SIGTERM)
	_ = p.signal(syscall.SIGCONT) // A paused process would not handle SIGTERM.
	select {
	case <-p.exited:
	case <-time.After(gracefulStopTimeout):
		p.kill()
	}
}
