package transport

import (
	"errors"
	"net"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const supportsDirectSockets = true

func setSendLimits(socket *net.TCPConn, acknowledgmentTimeout time.Duration, maxUnsentSize int) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = raw.Control(func(descriptor uintptr) {
		optionErr = errors.Join(
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(acknowledgmentTimeout.Milliseconds())),
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize))
	})
	return errors.Join(err, optionErr)
}

// transferBytes makes a read or write system call on a non-blocking descriptor. It bypasses the Go
// scheduler, which wakes its monitor thread for each ordinary system call of an idle process.
func transferBytes(call, descriptor uintptr, buffer []byte) (int, error) {
	for {
		count, _, errno := unix.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		if errno == 0 {
			return int(count), nil
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}

func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_READ, descriptor, buffer)
}

func writeDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_WRITE, descriptor, buffer)
}
