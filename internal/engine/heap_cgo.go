//go:build cgo

package engine

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
#endif

static void setMmapThreshold(int size) {
#ifdef __GLIBC__
	mallopt(M_MMAP_THRESHOLD, size);
#endif
}
*/
import "C"

// PebbleUsesGoHeap reports whether the block cache and memtables count toward the Go memory limit.
const PebbleUsesGoHeap = false

// configureAllocator makes the C allocator return each freed memtable to the operating system. By
// default, glibc raises its threshold up to 32 MiB and then retains such blocks in per-thread arenas.
func configureAllocator() { C.setMmapThreshold(mebibyte) }
