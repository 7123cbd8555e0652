package chaos

import "golang.org/x/sys/unix"

// limitFileSize makes every write of the process pid fail that reaches beyond the offset size.
func limitFileSize(pid int, size uint64) error {
	return unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: size}, nil)
}
