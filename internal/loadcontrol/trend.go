package loadcontrol

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// sufficientRunTime is enough time for a transaction to finish, however long it has waited.
	sufficientRunTime = time.Second
	// sheddingDivisor is the ratio of a caller's timeout to its longest wait in a lasting overload. A long
	// queue completes no more than a short one, and its blocked callers slow their process.
	sheddingDivisor = 32
	// A Trend compares arrivals with starts over an interval in this range. A longer one had no overload.
	minTrendInterval = 250 * time.Millisecond
	maxTrendInterval = time.Second
)

// Trend measures for how long waiters have been arriving faster than they start. All gates of a client share
// one, because its backlog moves between them. It is safe for concurrent use.
type Trend struct {
	overloadDuration atomic.Int64 // A time.Duration.
	hasRefused       atomic.Bool  // Since intervalStart.

	mutex                    sync.Mutex
	intervalStart            time.Duration
	arrivalCount, startCount int // Since intervalStart.
}

func (t *Trend) addCounts(now time.Duration, arrivalCount, startCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if elapsed := now - t.intervalStart; elapsed >= minTrendInterval {
		// The margin covers the noise of a closed loop, whose arrivals equal its starts.
		isGrowing := t.hasRefused.Swap(false) || t.arrivalCount > t.startCount+t.startCount/16
		if isGrowing && elapsed < maxTrendInterval {
			t.overloadDuration.Add(int64(elapsed))
		} else {
			t.overloadDuration.Store(0)
		}
		t.intervalStart, t.arrivalCount, t.startCount = now, 0, 0
	}
	t.arrivalCount, t.startCount = t.arrivalCount+arrivalCount, t.startCount+startCount
}

func (t *Trend) isShedding(timeout time.Duration) bool {
	return time.Duration(t.overloadDuration.Load()) >= timeout/2
}

// tryRefuse reports whether wait is too long for a transaction with timeout, which is 0 if it has none.
func (t *Trend) tryRefuse(wait, timeout time.Duration) bool {
	maxWait := timeout - min(timeout/2, sufficientRunTime)
	if t.isShedding(timeout) {
		maxWait = timeout / sheddingDivisor
	}
	if timeout == 0 || wait <= maxWait {
		return false
	}
	t.hasRefused.Store(true)
	return true
}
