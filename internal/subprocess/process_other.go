//go:build !linux

package subprocess

import "syscall"

// newProcessAttributes leaves a process in its parent's process group. There is no parent-death signal
// here, so the terminal's signals are what ends the process if the parent cannot.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
