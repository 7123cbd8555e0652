package gateway

import (
	"fmt"
	"sync"

	"github.com/primakv/primakv/internal/coordinator"
)

var errTooManyTurnWaiters = fmt.Errorf("the gateway is %w: it has no memory for another call that waits for a turn on this key", coordinator.ErrOverloaded)

// turnWaiters bounds a number of calls that wait in retry queues. A key gets another slot only while it has fewer
// than are free, so one key takes at most half of them, and n keys leave about 1/(n+1) to the others.
// It is safe for concurrent use.
type turnWaiters struct {
	mutex      sync.Mutex
	freeCount  int64
	countByKey map[string]int64 // No value is 0.
}

func newTurnWaiters(slotCount int64) *turnWaiters {
	return &turnWaiters{freeCount: slotCount, countByKey: map[string]int64{}}
}

// tryAcquireSlot reports whether a call may wait in queues, which must not be empty. It does not block.
func (w *turnWaiters) tryAcquireSlot(queues []coordinator.RetryQueue) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, queue := range queues {
		if w.countByKey[string(queue.Key)] >= w.freeCount {
			return false
		}
	}
	w.freeCount--
	for _, queue := range queues {
		w.countByKey[string(queue.Key)]++
	}
	return true
}

// releaseSlot reverses a successful tryAcquireSlot of the same queues.
func (w *turnWaiters) releaseSlot(queues []coordinator.RetryQueue) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.freeCount++
	for _, queue := range queues {
		key := string(queue.Key)
		if w.countByKey[key]--; w.countByKey[key] == 0 {
			delete(w.countByKey, key)
		}
	}
}
