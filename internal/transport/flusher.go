package transport

import (
	"slices"
	"sync"
	"time"

	"github.com/primakv/primakv/internal/eventloop"
)

// ProcessFlusher is shared by all pools and servers, because they share the CPUs. An event loop
// that sends messages should have it as an eventloop.BatchObserver.
var ProcessFlusher = new(Flusher)

// Flusher decides when, and on which goroutine, queued messages are written. The messages of an
// event loop's batch, or of the handling of a frame, are written at its end by the same goroutine:
// one write per connection, and no thread wake-up.
//
// Other messages start a writer goroutine. In both cases a client's
// connection that lingers waits for a shared timer. See journal/thread-wakeups.md.
type Flusher struct {
	// The flusher holds the write tokens of the connections in pending and lingering.
	mutex      sync.Mutex
	batchCount int             // The batches in progress.
	pending    []*connection   // They wait for the end of any batch. Invariant: empty if batchCount is 0.
	lingering  []*connection   // Invariant: timer is started if it is not empty.
	timerEnd   time.Duration   // When timer expires.
	timer      eventloop.Timer // Nil until a connection lingers.
}

// typicalFlushCount is the number of connections that a flush handles without an allocation.
const typicalFlushCount = 64

// BeginBatch delays the messages that follow until the next EndBatch.
func (f *Flusher) BeginBatch() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.batchCount++
}

// EndBatch writes the delayed messages, without blocking.
func (f *Flusher) EndBatch() {
	f.mutex.Lock()
	f.batchCount--
	connections := append(make([]*connection, 0, typicalFlushCount), f.pending...)
	f.pending = slices.Delete(f.pending, 0, len(f.pending))
	f.mutex.Unlock()
	for _, c := range connections {
		c.flush()
	}
}

// schedule takes the write token of c.
func (f *Flusher) schedule(c *connection) {
	now := time.Since(clockOrigin)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case c.pacer.isLingering(now):
		if f.lingering = append(f.lingering, c); len(f.lingering) == 1 || c.pacer.lingerEnd < f.timerEnd {
			f.startTimer(c.pacer.lingerEnd, now)
		}
	case f.batchCount > 0:
		f.pending = append(f.pending, c)
	default:
		c.startWriter()
	}
}

func (f *Flusher) startTimer(end, now time.Duration) {
	if f.timer == nil {
		f.timer = eventloop.NewPreciseTimer(f.endLingers)
	}
	f.timerEnd = end
	f.timer.Reset(end - now)
}

// endLingers flushes the connections that no longer linger.
func (f *Flusher) endLingers() {
	due, now := make([]*connection, 0, typicalFlushCount), time.Since(clockOrigin)
	nextEnd := now + maxLinger
	f.mutex.Lock()
	f.lingering = slices.DeleteFunc(f.lingering, func(c *connection) bool {
		if c.pacer.isLingering(now) {
			nextEnd = min(nextEnd, c.pacer.lingerEnd)
			return false
		}
		due = append(due, c)
		return true
	})
	if len(f.lingering) > 0 {
		f.startTimer(nextEnd, now)
	}
	f.mutex.Unlock()
	for _, c := range due {
		c.flush()
	}
}
