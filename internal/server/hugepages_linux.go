package server

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// smallHeapSize is the part of the heap that keeps small pages, so that an idle node stays small.
const smallHeapSize = 32 << 20

// preferHugePages asks the kernel to back the Go heap between smallHeapSize and heapLimit with huge
// pages, which most distributions grant only on request. The runtime keeps the address range of a
// freed object and fills its heap from the lowest address, so untouched allocations mark the future
// heap. They are small because the runtime clears all of one that overlaps previously used memory.
func preferHugePages(heapLimit int64) {
	const blockSize = 4 << 20
	gcPercent := debug.SetGCPercent(-1)
	var blocks [][]byte
	for size := int64(0); size < heapLimit; size += blockSize {
		block := make([]byte, blockSize)
		blocks = append(blocks, block)
		if size >= smallHeapSize && unix.Madvise(block, unix.MADV_HUGEPAGE) != nil {
			break // The kernel has no huge pages.
		}
	}
	runtime.KeepAlive(blocks)
	debug.SetGCPercent(gcPercent)
	debug.FreeOSMemory()
}
