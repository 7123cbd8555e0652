package transport

import (
	"errors"
	"net"
	"time"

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
