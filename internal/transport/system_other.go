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
