package transport

import (
	"errors"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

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

// preciseSleeper sleeps on a timerfd, because an idle Go runtime rounds shorter sleeps up to 1 ms.
// It serves one goroutine at a time, and holds its descriptor until it is garbage collected.
type preciseSleeper struct {
	descriptor int
	timer      *os.File // Nil until the first sleep.
}

func (s *preciseSleeper) sleep(duration time.Duration) {
	if err := s.waitForTimer(duration); err != nil {
		time.Sleep(duration) // For example, the process has no free descriptor.
	}
}

func (s *preciseSleeper) waitForTimer(duration time.Duration) error {
	if s.timer == nil {
		descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return err
		}
		s.descriptor, s.timer = descriptor, os.NewFile(uintptr(descriptor), "timerfd")
	}
	expiry := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}
	if err := unix.TimerfdSettime(s.descriptor, 0, &expiry, nil); err != nil {
		return err
	}
	var expirationCount [8]byte
	_, err := s.timer.Read(expirationCount[:])
	return err
}
