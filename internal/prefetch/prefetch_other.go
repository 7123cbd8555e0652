//go:build !amd64

package prefetch

import "unsafe"

// Range does nothing on this architecture.
func Range(unsafe.Pointer, int) {}
