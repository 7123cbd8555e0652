//go:build !linux

package blackbox

import (
	"errors"
	"net"
)

// findDialerSocket needs Linux, so newNetwork skips its callers.
func findDialerSocket(net.Conn) (string, error) { return "", errors.ErrUnsupported }
