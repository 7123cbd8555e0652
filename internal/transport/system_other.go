//go:build !linux

package transport

import (
	"errors"
	"net"
	"time"
)

// setAcknowledgmentTimeout does nothing, so a stalled connection lasts until TCP's default timeout.
func setAcknowledgmentTimeout(*net.TCPConn, time.Duration) error { return nil }

const supportsDirectSockets = false

func readDescriptor(uintptr, []byte) (int, error) { return 0, errors.ErrUnsupported }

func writeDescriptor(uintptr, []byte) (int, error) { return 0, errors.ErrUnsupported }

// preciseTimer calls callback after each start, with the resolution of the Go runtime's timers.
type preciseTimer struct{ callback func() }

func (t *preciseTimer) start(delay time.Duration) { time.AfterFunc(delay, t.callback) }
