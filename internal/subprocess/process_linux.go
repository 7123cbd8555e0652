package subprocess

import "syscall"

// newProcessAttributes makes a process die with its parent, even if that gets SIGKILL. The separate
// process group leaves a terminal's Ctrl-C to the parent, which then stops its children.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
