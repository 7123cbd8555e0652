//go:build !linux

package eventloop

import "errors"

// ReadDescriptor is supported only on Linux.
func ReadDescriptor(uintptr, []byte) (int, error) { return 0, errors.ErrUnsupported }

// WriteDescriptor is supported only on Linux.
func WriteDescriptor(uintptr, []byte) (int, error) { return 0, errors.ErrUnsupported }

func shutDownWrites(int) error { return errors.ErrUnsupported }

func closeDescriptor(int) {}
