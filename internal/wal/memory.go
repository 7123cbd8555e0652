package wal

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
)

// Memory is a deterministic Log in memory that can simulate a crash. It panics on a call that
// violates the contract of Log.
type Memory struct {
	scheduleSync func(complete func())

	mutex       sync.Mutex
	records     []memoryRecord // In position order. The data is immutable.
	end         Position
	durable     Position // The records below it survive a crash.
	released    Position
	hasAppended bool
	waiters     []syncWaiter // In call order.
	syncCount   int          // The calls of Sync so far.

	hasLostRecords, hasNewLoss bool
	isDamaged                  bool
}

type memoryRecord struct {
	position Position
	data     []byte
}

// syncWaiter is a call of Sync that completes once the log is durable up to end.
type syncWaiter struct {
	end  Position
	done func()
}

// NewMemory returns an empty log. Each Sync calls scheduleSync, and completes, together with all
// earlier ones, when complete is called.
func NewMemory(scheduleSync func(complete func())) *Memory {
	return &Memory{scheduleSync: scheduleSync, end: 1, durable: 1}
}

// Crash returns an independent log with the synced records and a random prefix of the others. A
// random suffix of the released records reappears in its Replay.
func (m *Memory) Crash(random *rand.Rand, scheduleSync func(complete func())) *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	durableCount := m.countBelow(m.durable)
	first := random.IntN(min(m.countBelow(m.released), durableCount) + 1)
	last := durableCount + random.IntN(len(m.records)-durableCount+1)
	end := m.end
	if last < len(m.records) {
		end = m.records[last].position
	}
	return &Memory{scheduleSync: scheduleSync, records: slices.Clone(m.records[first:last]), end: end, durable: end, hasLostRecords: m.hasLostRecords, hasNewLoss: m.hasNewLoss}
}

// Clone returns an independent log with all records that are not released, as after a clean restart.
func (m *Memory) Clone(scheduleSync func(complete func())) *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	records := slices.Clone(m.records[m.countBelow(m.released):])
	return &Memory{scheduleSync: scheduleSync, records: records, end: m.end, durable: m.end, hasLostRecords: m.hasLostRecords, hasNewLoss: m.hasNewLoss}
}

// Truncate removes the records from position onward, as damage to a stopped node's log does.
func (m *Memory) Truncate(position Position) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.records, m.end, m.durable, m.hasLostRecords = m.records[:m.countBelow(position)], position, position, true
	m.hasNewLoss = true
}

// DamageUnreadRecord simulates damage that only Verify finds.
func (m *Memory) DamageUnreadRecord() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isDamaged = true
}

// Verify implements Log.
func (m *Memory) Verify() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isDamaged {
		return ErrCorrupt
	}
	return nil
}

// HasLostRecords implements Log.
func (m *Memory) HasLostRecords() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.hasLostRecords
}

// TakeNewLoss implements Log.
func (m *Memory) TakeNewLoss() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	hasNewLoss := m.hasNewLoss
	m.hasNewLoss = false
	return hasNewLoss
}

// ClearLostRecords implements Log.
func (m *Memory) ClearLostRecords() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasLostRecords = false
}

// Replay implements Log.
func (m *Memory) Replay(visit func(position Position, record []byte)) {
	m.mutex.Lock()
	records, hasAppended := m.records, m.hasAppended
	m.mutex.Unlock()
	if hasAppended {
		panic("wal: Replay after Append")
	}
	for _, record := range records {
		data := bytes.Clone(record.data)
		visit(record.position, data)
		clear(data) // Exposes a caller that retains the record.
	}
}

// Append implements Log.
func (m *Memory) Append(parts ...[]byte) Position {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	record := memoryRecord{position: m.end, data: slices.Concat(parts...)}
	m.records = append(m.records, record)
	m.end += Position(len(record.data) + 1)
	m.hasAppended = true
	return record.position
}

// Sync implements Log.
func (m *Memory) Sync(done func()) {
	m.mutex.Lock()
	m.waiters = append(m.waiters, syncWaiter{end: m.end, done: done})
	m.syncCount++
	syncCount := m.syncCount
	m.mutex.Unlock()
	m.scheduleSync(func() {
		for done := m.popWaiter(syncCount); done != nil; done = m.popWaiter(syncCount) {
			done()
		}
	})
}

// popWaiter completes the oldest pending Sync if it is among the first syncCount, and returns its
// callback or nil.
func (m *Memory) popWaiter(syncCount int) func() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.syncCount-len(m.waiters) >= syncCount {
		return nil
	}
	waiter := m.waiters[0]
	m.waiters, m.durable = m.waiters[1:], waiter.end
	return waiter.done
}

// Read implements Log.
func (m *Memory) Read(position Position) []byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	index := m.countBelow(position)
	if position < m.released || position >= m.durable || index == len(m.records) || m.records[index].position != position {
		panic(fmt.Sprintf("wal: Read of position %d, which is not a record in [released %d, durable %d)", position, m.released, m.durable))
	}
	return bytes.Clone(m.records[index].data)
}

// TryRead implements Log.
func (m *Memory) TryRead(position Position) ([]byte, error) { return m.Read(position), nil }

// GetDamageEnd implements Log.
func (m *Memory) GetDamageEnd() Position { return 0 }

// Release implements Log. Half of the released records stay, for Crash to bring back.
func (m *Memory) Release(position Position) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if position > m.released {
		m.released = position
		m.records = m.records[m.countBelow(min(position, m.durable))/2:]
	}
}

// End implements Log.
func (m *Memory) End() Position {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.end
}

// countBelow returns the number of stored records below position.
func (m *Memory) countBelow(position Position) int {
	count, _ := slices.BinarySearchFunc(m.records, position, func(record memoryRecord, target Position) int {
		return cmp.Compare(record.position, target)
	})
	return count
}
