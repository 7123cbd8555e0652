// Package syncfault makes the kernel fail every fsync and fdatasync of a running node with EIO, or
// delay it. It needs Linux, but no privilege.
//
// Only a process itself can install a seccomp filter, so the node must be built with BuildTag, which
// makes it call Listen. Its storage code is the same as without the tag.
package syncfault

import (
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

const (
	// BuildTag selects the file of cmd/primakv that calls Listen.
	BuildTag = "syncfault"
	// Confirmation is the line on the standard error of a process whose later syncs all fail.
	Confirmation = "syncfault: fsync and fdatasync now fail with EIO"

	triggerSignal = syscall.SIGUSR1
)

// Listen lets Inject and SetDelay reach the current process. The process panics if the kernel refuses the filter.
func Listen() {
	listenForDelays()
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, triggerSignal)
	go func() {
		<-signals
		if err := failSyncs(); err != nil {
			panic(fmt.Errorf("install the seccomp filter: %w", err))
		}
		fmt.Fprintln(os.Stderr, Confirmation)
	}()
}

// Inject starts the fault in the process pid, which has called Listen. The fault is in effect once the
// process has written Confirmation or has exited, and ends with the process.
func Inject(pid int) error { return syscall.Kill(pid, triggerSignal) }
