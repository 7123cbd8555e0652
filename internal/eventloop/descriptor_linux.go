package eventloop

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadDescriptor reads from a non-blocking descriptor. It bypasses the Go scheduler, which wakes
// its monitor thread for each ordinary system call of an idle process.
func ReadDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_READ, descriptor, buffer)
}

// WriteDescriptor is like ReadDescriptor, for a write.
func WriteDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_WRITE, descriptor, buffer)
}

func transferBytes(call, descriptor uintptr, buffer []byte) (int, error) {
	for {
		count, _, errno := unix.RawSyscall(call,
			descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		if errno == 0 {
			return int(count), nil
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}

func shutDownWrites(descriptor int) error { return unix.Shutdown(descriptor, unix.SHUT_WR) }

func closeDescriptor(descriptor int) {
	_ = unix.Close(descriptor) // Linux releases it even after an error.
}
