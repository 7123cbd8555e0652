package eventloop

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// descriptorTimer is a Timer on a timerfd, which a goroutine reads through the network poller.
type descriptorTimer struct {
	descriptor int
	file       *os.File
}

// NewPreciseTimer returns a timer that is precise to about 50 µs. Without a free
// descriptor, it returns a timer of the Go runtime.
func NewPreciseTimer(callback func()) Timer {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return newRuntimeTimer(callback)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	go func() {
		// An ordinary system call wakes the runtime's monitor thread, which must preempt any work that callback starts.
		var expiryCount [8]byte
		for {
			if _, err := file.Read(expiryCount[:]); err != nil {
				return
			}
			callback()
		}
	}()
	return descriptorTimer{descriptor, file}
}

func (t descriptorTimer) Reset(delay time.Duration) { setTimerDescriptor(t.descriptor, delay) }

func (t descriptorTimer) Stop() { t.file.Close() }

func setTimerDescriptor(descriptor int, delay time.Duration) {
	expiry := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(delay), 1))} // 0 would disarm it.
	if err := unix.TimerfdSettime(descriptor, 0, &expiry, nil); err != nil {
		panic(fmt.Sprintf("set timerfd %d to %v: %v", descriptor, delay, err))
	}
}
