// Package heaplimit slows large allocations while the Go runtime is above its soft memory limit.
//
// A collection counts all memory that is allocated during its mark phase as live. Large buffers are allocated so fast that
// a slow cycle can double the heap, and the runtime then sets the next goal to that size, whatever the limit is.
package heaplimit

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
)

// MinLargeSize is the size, in bytes, from which an allocation justifies the cost of IsExceeded.
const MinLargeSize = 128 << 10

// farExcessDivisor keeps the excess of WaitIfFarExceeded within half of a node's margin, which is at least 1/8 of its limit.
const farExcessDivisor = 16

// IsExceeded reports whether the memory in use, garbage included, exceeds the limit of debug.SetMemoryLimit.
func IsExceeded() bool {
	usage, limit := readUsage()
	return usage > limit
}

func readUsage() (usage, limit uint64) {
	samples := []metrics.Sample{
		{Name: "/gc/gomemlimit:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	return samples[1].Value.Uint64() - samples[2].Value.Uint64() - samples[3].Value.Uint64(), samples[0].Value.Uint64()
}

var isCollecting atomic.Bool

// RecordAllocation starts a garbage collection if size is at least MinLargeSize and IsExceeded. It does not block.
func RecordAllocation(size int) {
	if size >= MinLargeSize && !isCollecting.Load() && IsExceeded() && isCollecting.CompareAndSwap(false, true) {
		go func() {
			defer isCollecting.Store(false)
			runtime.GC()
		}()
	}
}

// IsCollecting reports that a collection of RecordAllocation is in progress. An event loop then defers large allocations.
func IsCollecting() bool { return isCollecting.Load() }

// WaitIfFarExceeded is WaitForCollection for the allocations of at least MinLargeSize whose delay has a cost, such as those
// for replication. It waits only if size is that large, and takes the usage above the limit by 1/farExcessDivisor of it.
func WaitIfFarExceeded(size int) {
	if size < MinLargeSize {
		return
	}
	if usage, limit := readUsage(); usage+uint64(size) > limit+limit/farExcessDivisor {
		runtime.GC()
	}
}

// WaitForCollection blocks for a complete garbage collection if IsExceeded. Concurrent callers share the collection.
// It does not wait for more than one, because the live memory itself may exceed the limit.
func WaitForCollection() {
	if IsExceeded() {
		runtime.GC()
	}
}
