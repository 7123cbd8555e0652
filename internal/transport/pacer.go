package transport

import (
	"sync"
	"sync/atomic"
	"time"
)

// The measurements behind these values are in journal/transport-batching.md.
const (
	// A write costs 15 to 30 µs of CPU, so writesPerCPU per second is a tenth of a CPU.
	writesPerCPU    = 5_000
	maxTargetWrites = 30_000

	minLinger = 20 * time.Microsecond
	maxLinger = 1500 * time.Microsecond
	// lingerPerWriter limits the linger of a process with few active connections. Waking from
	// the timer adds about 50 µs, so three connections linger for about 100 µs.
	lingerPerWriter = 20 * time.Microsecond

	pacingWindow = 5 * time.Millisecond
	// fullWriteSize is the size from which a write's fixed cost is too small to linger for.
	fullWriteSize = 32 << 10
)

// pacer keeps the write rate of a process near a target. Above the target, writers linger after
// each write while their next frame accumulates. A message on an idle connection never waits.
type pacer struct {
	targetRate int // Writes per second.

	mutex       sync.Mutex
	duration    time.Duration // The current linger: 0, or in [minLinger, maxLinger].
	windowStart time.Time
	writeCount  int // In the current window.
	writerCount int // In the current window.
}

// writerPacing is the pacer's state for one writer.
type writerPacing struct {
	countedWindow time.Time // The start of the latest window whose writerCount includes the writer.
	lingerEnd     time.Time
	minLinger     *atomic.Int64 // A time.Duration. May be nil.
}

func newPacer(targetRate int) *pacer { return &pacer{targetRate: targetRate} }

// recordWrite counts a write and starts the writer's linger.
func (p *pacer) recordWrite(writer *writerPacing, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.countWrite(writer, now)
	linger := p.duration
	if writer.minLinger != nil {
		linger = max(linger, time.Duration(writer.minLinger.Load()))
	}
	writer.lingerEnd = now.Add(linger)
}

// countWrite adjusts p.duration at the end of each window. While writers linger, the write rate is
// inversely proportional to the duration, so one proportional step nearly reaches the target.
func (p *pacer) countWrite(writer *writerPacing, now time.Time) {
	if elapsed := now.Sub(p.windowStart); elapsed >= pacingWindow {
		ratio := float64(p.writeCount) / elapsed.Seconds() / float64(p.targetRate)
		scaled := time.Duration(float64(max(p.duration, minLinger)) * min(ratio, 2))
		p.duration = min(scaled, time.Duration(p.writerCount)*lingerPerWriter, maxLinger)
		if p.duration < minLinger {
			p.duration = 0
		}
		p.windowStart, p.writeCount, p.writerCount = now, 0, 0
	}
	p.writeCount++
	if !writer.countedWindow.Equal(p.windowStart) {
		writer.countedWindow = p.windowStart
		p.writerCount++
	}
}
