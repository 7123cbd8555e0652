package transport

import (
	"runtime"
	"sync"
	"time"

	"github.com/primakv/primakv/internal/eventloop"
)

// ProcessFlusher is shared by all pools and servers, because they share the CPUs. An event loop
// that sends messages should have it as an eventloop.BatchObserver.
var ProcessFlusher = newFlusher(min(writesPerCPU*runtime.GOMAXPROCS(0), maxTargetWrites))

// Flusher decides when, and on which goroutine, queued messages are written. The messages of an
// event loop's batch, or of the handling of a frame, are written at its end by the same goroutine:
// one write per connection, and no thread wake-up.
//
// Other messages wake their connection's writer goroutine. In both cases a
// connection that lingers waits for a shared timer. See journal/thread-wakeups.md.
type Flusher struct {
	nearPacer, distantPacer *pacer

	// The flusher holds the write tokens of the connections in pending and lingering.
	mutex      sync.Mutex
	batchCount int             // The batches in progress.
	pending    []*connection   // They wait for the end of any batch. Invariant: empty if batchCount is 0.
	lingering  []*connection   // Invariant: timer is started if it is not empty.
	timer      eventloop.Timer // Nil until a connection lingers.
}

// typicalFlushCount is the number of connections that a flush handles without an allocation.
const typicalFlushCount = 64

func newFlusher(targetWriteRate int) *Flusher {
	return &Flusher{nearPacer: newPacer(newNearLimits(targetWriteRate)), distantPacer: newPacer(distantLimits)}
}

// recordWrite starts the linger of writer.
func (f *Flusher) recordWrite(writer *writerPacing) {
	if writer.isDistant() {
		f.distantPacer.recordWrite(writer, time.Now())
	} else {
		f.nearPacer.recordWrite(writer, time.Now())
	}
}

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
	f.unlockAndFlush(&f.pending)
}

// schedule takes the write token of c.
func (f *Flusher) schedule(c *connection) {
	remainingLinger := time.Until(c.pacing.lingerEnd)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case remainingLinger > 0:
		if f.lingering = append(f.lingering, c); len(f.lingering) == 1 {
			f.startTimer(remainingLinger)
		}
	case f.batchCount > 0:
		f.pending = append(f.pending, c)
	default:
		c.wakeWriter()
	}
}

func (f *Flusher) startTimer(delay time.Duration) {
	if f.timer == nil {
		f.timer = eventloop.NewPreciseTimer(func() {
			f.mutex.Lock()
			f.unlockAndFlush(&f.lingering)
		})
	}
	f.timer.Reset(delay)
}

// unlockAndFlush empties list, releases f.mutex and flushes the connections that were in list.
func (f *Flusher) unlockAndFlush(list *[]*connection) {
	connections := append(make([]*connection, 0, typicalFlushCount), *list...)
	clear(*list)
	*list = (*list)[:0]
	f.mutex.Unlock()
	for _, c := range connections {
		c.flush()
	}
}
