package engine

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// backgroundNiceness gives a thread about a sixth of the CPU time of one that it competes with.
const backgroundNiceness = 8

// lowerGoroutinePriority lasts until the goroutine ends. Its thread then ends too, because only a
// privileged process could restore the priority.
func lowerGoroutinePriority() {
	runtime.LockOSThread()
	// It fails only if the process already has a lower priority.
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), backgroundNiceness)
}
