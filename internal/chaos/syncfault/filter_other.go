//go:build !linux

package syncfault

import "errors"

func installFilter() error { return errors.New("seccomp needs Linux") }
