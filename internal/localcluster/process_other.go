//go:build !linux

package localcluster

import "syscall"

// newProcessAttributes leaves a node in its parent's process group. There is no parent-death signal
// here, so the terminal's signals are what ends the node if the parent cannot.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
