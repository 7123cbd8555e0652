package health

import (
	"slices"
	"sync"
	"time"

	"github.com/primakv/primakv/internal/eventloop"
)

// LoopMeter measures the delays of one event loop for a Monitor. Its methods run on that loop.
type LoopMeter struct {
	loop         eventloop.Loop
	ticks, syncs history
	syncStarts   []time.Duration // Of the syncs in progress, the oldest first.

	mutex     sync.Mutex // Guards the summaries as of the last tick.
	cpu, disk [timescaleCount]summary
}

// BeginSync records the start of a sync of the log.
func (m *LoopMeter) BeginSync() { m.syncStarts = append(m.syncStarts, m.loop.Now()) }

// EndSync records the end of the oldest sync in progress.
func (m *LoopMeter) EndSync() {
	m.syncs.recordDelay(m.syncStarts[0], m.loop.Now())
	m.syncStarts = slices.Delete(m.syncStarts, 0, 1)
}

// RecordTick records that a timer with the period Config.Interval, which was due at dueAt, runs now.
func (m *LoopMeter) RecordTick(dueAt time.Duration) {
	now := m.loop.Now()
	m.ticks.recordDelay(dueAt, now)
	if len(m.syncStarts) > 0 {
		m.syncs.recordDelay(m.syncStarts[0], now) // It may never end.
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for scale := range timescaleCount {
		m.cpu[scale], m.disk[scale] = m.ticks[scale].summarize(now), m.syncs[scale].summarize(now)
	}
}

func (m *LoopMeter) getSummaries(scale timescale) (cpu, disk summary) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.cpu[scale], m.disk[scale]
}
