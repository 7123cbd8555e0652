package eventloop

import (
	"runtime"
	"sync/atomic"
	"time"
)

// A goroutine that waits on a channel or in the network poller costs two or three thread wake-ups
// when it resumes. Its next system call also wakes the runtime's monitor thread, which then polls
// every 20 µs. Both costs disappear if it instead waits in a system call and keeps its processor: the
// monitor thread then finds the process busy, and slows to one poll in 10 ms. See
// journal/thread-wakeups.md.

const (
	// The runtime takes the processor from a goroutine that has not yielded for 10 ms.
	minYieldInterval = 6 * time.Millisecond
	maxYieldInterval = 8 * time.Millisecond
	// spareProcessorCount serves the writer of the log and the poller of the Ticker.
	spareProcessorCount = 2
)

// freeSpareCount is the number of the processors of AddSpareProcessors that no threadBlocker uses.
var freeSpareCount atomic.Int32

// AddSpareProcessors raises GOMAXPROCS by the processors that frequent waiters keep while they wait.
// A process calls it once, after it has sized its loops.
func AddSpareProcessors() {
	if canBlockThread {
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + spareProcessorCount)
		freeSpareCount.Add(spareProcessorCount)
	}
}

// threadBlocker lets one goroutine at a time wait in a system call while its waits are frequent.
type threadBlocker struct {
	cadence   Cadence // Of the calls of tryWait.
	yieldedAt time.Duration
}

// newThreadBlocker returns a threadBlocker that blocks from minRate waits per second.
func newThreadBlocker(minRate int) threadBlocker {
	return threadBlocker{cadence: Cadence{MaxInterval: maxYieldInterval, FullRate: 2 * minRate}}
}

// tryWait calls block, which must return within about timeout, until that reports the end of the
// wait. It returns false if the caller has to wait in the Go runtime instead.
func (b *threadBlocker) tryWait(block func(timeout time.Duration) (hasEnded bool)) bool {
	defer freeSpareCount.Add(1)
	if freeSpareCount.Add(-1) < 0 {
		return false
	}
	for waitCount := 1; ; waitCount = 0 {
		now := time.Since(clockOrigin)
		b.cadence.Record(now, waitCount)
		if b.cadence.GetInterval() == 0 {
			return false
		}
		if now-b.yieldedAt >= minYieldInterval {
			runtime.Gosched()
			b.yieldedAt = now
		}
		if block(b.yieldedAt + maxYieldInterval - now) {
			return true
		}
	}
}
