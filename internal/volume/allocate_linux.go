package volume

import (
	"os"

	"golang.org/x/sys/unix"
)

// allocateRange extends file with length bytes of blocks at offset.
func allocateRange(file *os.File, offset, length int64) error {
	return runFallocate(file, 0, offset, length)
}

// preallocateBlocks gives file the blocks for its first length bytes, and leaves its size unchanged.
func preallocateBlocks(file *os.File, length int64) error {
	return runFallocate(file, unix.FALLOC_FL_KEEP_SIZE, 0, length)
}

// runFallocate repeats the call because any signal can interrupt it on tmpfs.
func runFallocate(file *os.File, mode uint32, offset, length int64) error {
	for {
		if err := unix.Fallocate(int(file.Fd()), mode, offset, length); err != unix.EINTR {
			return err
		}
	}
}
