package prefetch

import "unsafe"

// Range loads size bytes from start.
//
//go:noescape
func Range(start unsafe.Pointer, size int)
