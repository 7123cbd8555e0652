package mvcc

import (
	"bytes"
	"slices"
)

// Preload reads what a Get or a scan needs from the engine, so that the caller's loop does not wait for
// the disk. The caller calls ReadEngine and then Use. See journal/cold-scans.md.
type Preload struct {
	store      *Store
	ts         Timestamp
	endedCount uint64 // Of the store's checkpoints, when the preload was planned.
	keyCount   int    // An estimate.

	keys          [][]byte   // Uncached.
	fill          *rangeFill // nil unless a range is read.
	entries       []storedEntry
	bypassesCache bool

	history        historyReader
	rollbacks      []*storedRollback
	rollbacksByKey map[string]storedRollback // The complete ones.
}

// storedEntry is the state of a key in the engine.
type storedEntry struct {
	key   []byte
	state keyState
}

func (s *Store) newPreload(ts Timestamp, rollbacks []*storedRollback) *Preload {
	p := &Preload{store: s, ts: ts, endedCount: s.endedCheckpointCount, rollbacks: rollbacks, history: historyReader{space: s.space, ts: ts}}
	if len(rollbacks) > 0 { // The history of a stored state is in the engine.
		p.history = s.newHistoryReader(ts)
	}
	return p
}

func planRollback(key []byte, state keyState) *storedRollback {
	state.value = nil
	return &storedRollback{rollback: rollback{state: state}, key: bytes.Clone(key), origin: state.undo}
}

// PlanPreload returns nil if Get can read all of keys at ts without the engine.
func (s *Store) PlanPreload(keys [][]byte, ts Timestamp) *Preload {
	var uncached [][]byte
	var rollbacks []*storedRollback
	for _, key := range keys {
		if current := s.cache.find(key); current == nil {
			if position := s.cache.ordered.seek(key); !position.isGapEmptyAt(ts) {
				uncached = append(uncached, key)
			}
		} else if current.commitTS > ts && (len(rollbacks) > 0 || !s.isHistoryResident(current, ts)) {
			rollbacks = append(rollbacks, planRollback(key, current.state()))
		}
	}
	if uncached == nil && rollbacks == nil {
		return nil
	}
	p := s.newPreload(ts, rollbacks)
	p.keys, p.keyCount = uncached, len(uncached)+len(rollbacks)
	return p
}

func (s *Store) isHistoryResident(current *item, ts Timestamp) bool {
	r := rollback{state: current.state()}
	s.rollBackInMemory(&r, current.key(), ts)
	return r.isComplete(ts)
}

// IsBulk reports whether the preload may read hundreds of keys for its caller.
func (p *Preload) IsBulk() bool { return p.keyCount >= minBulkKeys }

// MeasureReads returns the number of keys that ReadEngine has read, and their size with that of the undo chunks.
func (p *Preload) MeasureReads() (keyCount, size int) {
	for _, entry := range p.entries {
		size += len(entry.key) + len(entry.state.value)
	}
	return len(p.entries), size + p.history.readBytes
}

// ReadEngine reads the first keys, up to about maxSize bytes. It may run concurrently with calls to
// the Store.
func (p *Preload) ReadEngine(maxSize int) {
	if p.fill != nil {
		p.entries = p.fill.readEngine(p.store.space, p.ts)
	}
	var engineKey []byte
	for index, size := 0, 0; index < len(p.keys) && size < maxSize; index++ {
		engineKey = appendDataKey(engineKey[:0], p.keys[index])
		state := readKeyState(p.store.space, engineKey)
		p.entries, size = append(p.entries, storedEntry{p.keys[index], state}), size+len(state.value)
	}
	p.readHistory(maxSize)
}

func (p *Preload) readHistory(maxSize int) {
	for _, entry := range p.entries {
		if entry.state.commitTS > p.ts && (p.fill == nil || !p.fill.window.endsAtOrBefore(entry.key)) {
			p.rollbacks = append(p.rollbacks, planRollback(entry.key, entry.state))
		}
	}
	if len(p.rollbacks) == 0 {
		return
	}
	if p.fill != nil {
		// A key's cached state precedes its stored one, which may be older.
		slices.SortStableFunc(p.rollbacks, func(a, b *storedRollback) int { return int(p.fill.step) * bytes.Compare(a.key, b.key) })
		p.rollbacks = slices.CompactFunc(p.rollbacks, func(a, b *storedRollback) bool { return bytes.Equal(a.key, b.key) })
	}
	p.rollbacksByKey = make(map[string]storedRollback, len(p.rollbacks))
	for _, complete := range p.history.completeRollbacks(p.rollbacks, maxSize) {
		p.rollbacksByKey[string(complete.key)] = *complete
	}
}

// isCurrent is false once a checkpoint has ended, since the newer states that it stored may have been evicted.
func (p *Preload) isCurrent() bool { return p.store.endedCheckpointCount == p.endedCount }

// Use calls read, during which the results of ReadEngine are available. It caches the latest states,
// except for a long scan. It is called like a method of the Store.
func (p *Preload) Use(read func()) {
	s := p.store
	if p.isCurrent() && !p.bypassesCache {
		s.reclaimMemory()
		s.cacheEntries(p.entries...)
		if p.fill != nil {
			p.fill.markGapsEmpty(s)
		}
	}
	s.maybeCheckInvariants()
	s.preload = p
	read()
	s.preload = nil
}

// cacheEntries skips the keys that are cached, whose items may be newer.
func (s *Store) cacheEntries(entries ...storedEntry) {
	for _, entry := range entries {
		if s.cache.find(entry.key) == nil {
			position := s.cache.ordered.seek(entry.key)
			s.cacheStoredState(&position, entry.key, entry.state)
		}
	}
}
