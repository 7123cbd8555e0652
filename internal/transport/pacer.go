package transport

import (
	"sync"
	"sync/atomic"
	"time"
)

// The measurements behind these values are in journal/transport-batching.md and journal/fleet.md.
const (
	// A write costs 15 to 30 µs of CPU, so writesPerCPU per second is a tenth of a CPU.
	writesPerCPU    = 5_000
	maxTargetWrites = 30_000

	// fullWriteSize is the size from which a write's fixed cost is too small to linger for.
	fullWriteSize = 32 << 10

	// distantRoundTrip is the round trip from which a connection counts as distant.
	distantRoundTrip = time.Millisecond
	// maxLingerRoundTrips bounds the linger of a distant connection in terms of its round trip.
	maxLingerRoundTrips = 5
)

// pacerLimits configures a pacer.
type pacerLimits struct {
	targetRate int           // Writes per second.
	window     time.Duration // The period of adjustment. It spans a few lingers.
	maxLinger  time.Duration
	// lingerPerWriter is the shortest linger, and limits it in a process with few active connections.
	lingerPerWriter time.Duration
}

// newNearLimits saves CPU time. Waking from the timer adds about 50 µs, so three connections linger
// for about 100 µs.
func newNearLimits(targetRate int) pacerLimits {
	return pacerLimits{targetRate: targetRate, window: 5 * time.Millisecond, maxLinger: 1500 * time.Microsecond, lingerPerWriter: 20 * time.Microsecond}
}

// distantLimits saves packets. Virtual networks limit a machine's packet rate, and the queue at that
// limit delays a request for longer than a linger that avoids it. The linger of a leader also makes
// its entries larger, and so saves syncs on all replicas.
var distantLimits = pacerLimits{targetRate: 1800, window: 40 * time.Millisecond, maxLinger: 15 * time.Millisecond, lingerPerWriter: 500 * time.Microsecond}

// pacer keeps the write rate of a process near a target. Above the target, writers linger after
// each write while their next frame accumulates. A message on an idle connection never waits.
type pacer struct {
	pacerLimits

	mutex       sync.Mutex
	duration    time.Duration // The current linger: 0, or in [lingerPerWriter, maxLinger].
	windowStart time.Time
	writeCount  int // In the current window.
	writerCount int // In the current window.
}

// writerPacing is the pacer's state for one writer.
type writerPacing struct {
	countedWindow time.Time // The start of the latest window whose writerCount includes the writer.
	lingerEnd     time.Time
	minLinger     *atomic.Int64 // A time.Duration. May be nil.
	roundTrip     time.Duration // At the start of the connection. 0 if unknown.
}

func (w *writerPacing) isDistant() bool { return w.roundTrip >= distantRoundTrip }

func newPacer(limits pacerLimits) *pacer { return &pacer{pacerLimits: limits} }

// recordWrite counts a write and starts the writer's linger.
func (p *pacer) recordWrite(writer *writerPacing, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.countWrite(writer, now)
	linger := p.duration
	if writer.isDistant() {
		linger = min(linger, maxLingerRoundTrips*writer.roundTrip)
	}
	if writer.minLinger != nil {
		linger = max(linger, time.Duration(writer.minLinger.Load()))
	}
	writer.lingerEnd = now.Add(linger)
}

// countWrite adjusts p.duration at the end of each window. While writers linger, the write rate is
// inversely proportional to the duration, so one proportional step nearly reaches the target.
func (p *pacer) countWrite(writer *writerPacing, now time.Time) {
	if elapsed := now.Sub(p.windowStart); elapsed >= p.window {
		ratio := float64(p.writeCount) / elapsed.Seconds() / float64(p.targetRate)
		scaled := time.Duration(float64(max(p.duration, p.lingerPerWriter)) * min(ratio, 2))
		p.duration = min(scaled, time.Duration(p.writerCount)*p.lingerPerWriter, p.maxLinger)
		if p.duration < p.lingerPerWriter {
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
