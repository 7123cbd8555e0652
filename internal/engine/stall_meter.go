package engine

import (
	"sync"
	"time"
)

// stallMeter measures the time during which at least one commit waits. It is safe for concurrent use.
type stallMeter struct {
	mutex       sync.Mutex
	waiterCount int
	startedAt   time.Time     // Of the stall in progress.
	endedTime   time.Duration // Of the earlier ones.
}

func (m *stallMeter) beginWait() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.waiterCount == 0 {
		m.startedAt = time.Now()
	}
	m.waiterCount++
}

func (m *stallMeter) endWait() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.waiterCount--
	if m.waiterCount == 0 {
		m.endedTime += time.Since(m.startedAt)
	}
}

// getTotal includes the stall in progress.
func (m *stallMeter) getTotal() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.waiterCount == 0 {
		return m.endedTime
	}
	return m.endedTime + time.Since(m.startedAt)
}
