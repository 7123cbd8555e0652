package eventloop

import (
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// descriptorTimer is a Timer on a timerfd, which a goroutine reads through the network poller.
type descriptorTimer struct {
	descriptor int
	file       *os.File
}

// NewPreciseTimer returns a timer whose expiry wakes one thread, within about 50 µs. Without a free
// descriptor, it returns a timer of the Go runtime.
func NewPreciseTimer(callback func()) Timer {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return newRuntimeTimer(callback)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	raw, err := file.SyscallConn()
	if err != nil {
		file.Close()
		return newRuntimeTimer(callback)
	}
	go func() {
		for raw.Read(consumeExpiry) == nil {
			callback()
		}
	}()
	return descriptorTimer{descriptor, file}
}

// consumeExpiry bypasses the Go scheduler, which would wake its monitor thread for the system call.
func consumeExpiry(descriptor uintptr) (hasExpired bool) {
	var expiryCount uint64
	_, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&expiryCount)), unsafe.Sizeof(expiryCount))
	return errno == 0
}

func (t descriptorTimer) Reset(delay time.Duration) {
	expiry := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(delay), 1))} // 0 would disarm it.
	if err := unix.TimerfdSettime(t.descriptor, 0, &expiry, nil); err != nil {
		panic(fmt.Sprintf("set timerfd %d to %v: %v", t.descriptor, delay, err))
	}
}

func (t descriptorTimer) Stop() { t.file.Close() }
