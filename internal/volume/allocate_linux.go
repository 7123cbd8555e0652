package volume

import (
	"os"

	"golang.org/x/sys/unix"
)

// allocateRange extends file with length bytes of blocks at offset. On tmpfs, any signal can interrupt the call.
func allocateRange(file *os.File, offset, length int64) error {
	for {
		if err := unix.Fallocate(int(file.Fd()), 0, offset, length); err != unix.EINTR {
			return err
		}
	}
}
