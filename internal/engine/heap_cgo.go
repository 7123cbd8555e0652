//go:build cgo

package engine

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>

// A freed block of the cache is reused only within its arena, so each thread that reads could retain as much
// as the whole cache. glibc ignores this limit once the threads of the Go runtime have their arenas.
__attribute__((constructor)) static void limitArenaCount(void) { mallopt(M_ARENA_MAX, 1); }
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
