//go:build !linux

package transport

import (
	"net"
	"time"
)

// setAcknowledgmentTimeout does nothing, so a stalled connection lasts until TCP's default timeout.
func setAcknowledgmentTimeout(*net.TCPConn, time.Duration) error { return nil }

// preciseSleeper has the resolution of the Go runtime's timers.
type preciseSleeper struct{}

func (*preciseSleeper) sleep(duration time.Duration) { time.Sleep(duration) }
