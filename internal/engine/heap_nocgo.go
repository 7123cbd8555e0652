//go:build !cgo

package engine

// PebbleUsesGoHeap reports whether the block cache and memtables count toward the Go memory limit.
const PebbleUsesGoHeap = true

func configureAllocator() {}
