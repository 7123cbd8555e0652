package transport

import (
	"errors"
	"fmt"
	"net"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const supportsDirectSockets = true

func setAcknowledgmentTimeout(socket *net.TCPConn, timeout time.Duration) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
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

// preciseTimer calls callback after each start. It uses a timerfd, because an idle Go runtime rounds
// shorter delays up to 1 ms. Its descriptor and its goroutine last as long as the process.
type preciseTimer struct {
	callback   func()
	descriptor int
	file       *os.File // Nil until the first start.
}

// start must not be called again before callback is. delay must be positive.
func (t *preciseTimer) start(delay time.Duration) {
	if err := t.setExpiry(delay); err != nil {
		time.AfterFunc(delay, t.callback) // For example, the process has no free descriptor.
	}
}

func (t *preciseTimer) setExpiry(delay time.Duration) error {
	if t.file == nil {
		descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return err
		}
		t.descriptor, t.file = descriptor, os.NewFile(uintptr(descriptor), "timerfd")
		go t.run()
	}
	return unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}, nil)
}

func (t *preciseTimer) run() {
	var expirationCount [8]byte
	for {
		if _, err := t.file.Read(expirationCount[:]); err != nil {
			panic(fmt.Sprintf("read timerfd %d: %v", t.descriptor, err))
		}
		t.callback()
	}
}
