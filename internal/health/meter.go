package health

import (
	"slices"
	"sync"
	"time"

	"github.com/primakv/primakv/internal/eventloop"
)

// LoopMeter measures the delays of one event loop for a Monitor. Its methods run on that loop.
type LoopMeter struct {
	loop                   eventloop.Loop
	ticks, syncs, queueing history
	bulkLoads              history         // Only whether an interval has a delay matters.
	syncStarts             []time.Duration // Of the syncs in progress, the oldest first.
	// The end and the duration of the latest sync.
	lastSyncEnd, lastSyncDuration time.Duration

	mutex         sync.Mutex // Guards the remaining fields, which are as of the last tick.
	delays        [timescaleCount]nodeDelays
	leaderCount   int
	stall         string
	oldestSyncAge time.Duration // 0 without a sync in progress.
}

// BeginSync records the start of a sync of the log.
func (m *LoopMeter) BeginSync() { m.syncStarts = append(m.syncStarts, m.loop.Now()) }

// EndSync records the end of the oldest sync in progress.
func (m *LoopMeter) EndSync() {
	m.syncs.recordDelay(m.syncStarts[0], m.loop.Now())
	m.lastSyncEnd, m.lastSyncDuration = m.loop.Now(), m.loop.Now()-m.syncStarts[0]
	m.syncStarts = slices.Delete(m.syncStarts, 0, 1)
}

// HasSlowSyncs reports whether a sync in progress, or the latest one, has taken half of the time that blocks a node. Such nodes
// are blocked in turn, so none is a better leader than another. An ended sync counts for longer than a peer's cooldown.
func (m *LoopMeter) HasSlowSyncs() bool {
	now, interval := m.loop.Now(), m.syncs[shortTerm].interval
	threshold := hungStorageTicks * interval / speedFactor
	return len(m.syncStarts) > 0 && now-m.syncStarts[0] >= threshold ||
		m.lastSyncDuration >= threshold && now-m.lastSyncEnd < (maxCooldownTicks+hungStorageTicks)*interval
}

// RecordQueueing records that a request or a log entry has waited for delay. That depends on the load as
// much as on the node, so it raises the delay that other nodes may have, but never makes this one slow.
func (m *LoopMeter) RecordQueueing(delay time.Duration) {
	now := m.loop.Now()
	m.queueing.recordDelay(now-delay, now)
}

// RecordBulkLoad records that large requests were most of the recent writes.
func (m *LoopMeter) RecordBulkLoad() {
	now := m.loop.Now()
	m.bulkLoads.recordDelay(now-1, now)
}

// RecordTick records that a timer with the period Config.Interval, which was due at dueAt, runs now, and
// that leaderCount of the loop's replicas lead.
func (m *LoopMeter) RecordTick(dueAt time.Duration, leaderCount int) {
	now := m.loop.Now()
	m.ticks.recordDelay(dueAt, now)
	var oldestSyncAge time.Duration
	if len(m.syncStarts) > 0 {
		oldestSyncAge = now - m.syncStarts[0]
		m.syncs.recordDelay(m.syncStarts[0], now) // It may never end.
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.leaderCount, m.oldestSyncAge = leaderCount, oldestSyncAge
	for scale := range timescaleCount {
		m.delays[scale] = nodeDelays{cpu: m.ticks[scale].summarize(now), disk: m.syncs[scale].summarize(now), queueing: m.queueing[scale].summarize(now)}
		if len(m.syncStarts) > 0 && m.syncStarts[0] < m.lastSyncEnd+m.lastSyncDuration {
			// The window may be shorter than a sync. An equally slow peer whose sync began earlier would then pass for slow.
			m.delays[scale].disk.peak = max(m.delays[scale].disk.peak, m.lastSyncDuration)
		}
		if m.bulkLoads[scale].summarize(now).peak > 0 {
			m.delays[scale].allowance = bulkLoadDelay
		}
	}
}

func (m *LoopMeter) getDelays(scale timescale) nodeDelays {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.delays[scale]
}

func (m *LoopMeter) isLeading() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.leaderCount > 0
}
