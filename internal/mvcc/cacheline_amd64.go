package mvcc

import "unsafe"

// prefetchMemory starts to load size bytes into the processor's cache, and does not wait for them.
// It never faults, so the range may exceed the allocation.
//
//go:noescape
func prefetchMemory(start unsafe.Pointer, size int)
