//go:build !amd64

package mvcc

import "unsafe"

func prefetchMemory(unsafe.Pointer, int) {}
