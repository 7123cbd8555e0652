package subprocess

import "syscall"

// CreateTCPSocket returns an IPv4 socket that every child process closes at its exec.
func CreateTCPSocket() (descriptor int, err error) {
	// macOS has no SOCK_CLOEXEC. Two calls are safe under ForkLock, which every fork holds for writing.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	if descriptor, err = syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0); err == nil {
		syscall.CloseOnExec(descriptor)
	}
	return descriptor, err
}
