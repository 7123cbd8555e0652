//go:build !linux

package transport

import (
	"net"
	"time"
)

// setSendLimits does nothing, so a stalled connection lasts until TCP's default timeout, and heartbeats wait for
// the socket's send buffer.
func setSendLimits(*net.TCPConn, time.Duration, int) error { return nil }

const supportsDirectSockets = false
