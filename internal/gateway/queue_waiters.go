package gateway

import (
	"fmt"
	"sync"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/wire"
)

var errTooManyQueueWaiters = fmt.Errorf("the gateway is %w: it has no memory for another call that waits for this contended key", coordinator.ErrOverloaded)

// queueWaiters bounds a number of calls that wait for contended keys. A key gets another slot only while it has fewer
// than are free, so one key takes at most half of them, and n keys leave about 1/(n+1) to the others.
// It is safe for concurrent use.
type queueWaiters struct {
	mutex      sync.Mutex
	freeCount  int64
	countByKey map[string]int64 // No value is 0.
}

func newQueueWaiters(slotCount int64) *queueWaiters {
	return &queueWaiters{freeCount: slotCount, countByKey: map[string]int64{}}
}

// tryAcquireSlot reports whether a call may wait for spans, which must not be empty. It does not block.
func (w *queueWaiters) tryAcquireSlot(spans []*wire.Span) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, span := range spans {
		if w.countByKey[string(span.Key)] >= w.freeCount {
			return false
		}
	}
	w.freeCount--
	for _, span := range spans {
		w.countByKey[string(span.Key)]++
	}
	return true
}

// releaseSlot reverses a successful tryAcquireSlot of the same spans.
func (w *queueWaiters) releaseSlot(spans []*wire.Span) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.freeCount++
	for _, span := range spans {
		key := string(span.Key)
		if w.countByKey[key]--; w.countByKey[key] == 0 {
			delete(w.countByKey, key)
		}
	}
}
