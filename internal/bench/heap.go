package bench

// heapBallastSize lets a generator allocate this much between two garbage collections. Its live heap
// is a few MiB, so by default it would scan the stacks of all workers dozens of times per second.
const heapBallastSize = 128 << 20

// Separate processes would collect their small heaps independently. In one generator, each collection scans
// all clients and stalls them together, so each further client adds ballastPerClient, up to maxHeapBallastSize.
const (
	ballastPerClient   = 2 << 20
	maxHeapBallastSize = 2<<30 - 1
)

// heapBallast is never accessed, so it occupies no physical memory.
var heapBallast []byte

// RaiseHeapTarget makes the garbage collector of this process run less often, whichever store it
// measures. Call it from the main goroutine before a run.
func RaiseHeapTarget(clientCount int) {
	if heapBallast == nil {
		heapBallast = make([]byte, min(heapBallastSize+(clientCount-1)*ballastPerClient, maxHeapBallastSize))
	}
}
