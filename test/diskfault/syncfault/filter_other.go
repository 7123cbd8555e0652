//go:build !linux

package syncfault

import "errors"

var errUnsupported = errors.New("seccomp needs Linux")

func failSyncs() error { return errUnsupported }

func interceptSyncs(func()) error { return errUnsupported }
