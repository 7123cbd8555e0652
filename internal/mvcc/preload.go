package mvcc

import (
	"bytes"
	"slices"
)

// The limits of one call to ReadEngine, after which its caller can report progress or stop.
const (
	maxPartReads = 64
	maxPartBytes = 4 << 20
)

// maxMeasuredUndoBytes limits the undo chunks in MeasureReads. A page reads more of them as its snapshot ages, so a scan
// that a throttle delayed for all of them would take exponential time. See journal/bug-backup-under-write-load.md.
const maxMeasuredUndoBytes = maxFillBytes

// Preload reads what a Get or a scan needs from the engine, so that the caller's loop does not wait for
// the disk. The caller calls ReadEngine and then Use. See journal/cold-scans.md.
type Preload struct {
	store      *Store
	ts         Timestamp
	endedCount uint64 // Of the store's checkpoints, when the preload was planned.
	keyCount   int    // An estimate.

	keys            [][]byte   // Uncached, and not read yet.
	fill            *rangeFill // nil unless a range is read.
	entries         []storedEntry
	bypassesCache   bool
	valueBytes      int // Of the entries for keys.
	hasLatestStates bool

	omitsHistory   bool // The caller needs only the latest states.
	history        historyReader
	rollbacks      []*storedRollback
	rollbacksByKey map[string]storedRollback // The complete ones.
	// previousRollbacks is rollbacksByKey of the preload during whose Use this one was planned. A checkpoint may
	// have made its latest states useless, but the history, which can take far longer, is not read again.
	previousRollbacks map[string]storedRollback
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
	if s.preload != nil && s.preload.ts == ts {
		p.previousRollbacks = s.preload.rollbacksByKey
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

// NeedsHistoryPreload reports whether Get would read older versions of key from the engine, which may be any number.
// It may read the latest version.
func (s *Store) NeedsHistoryPreload(key []byte, ts Timestamp) bool {
	current := s.findItem(key, ts)
	return current != nil && !s.isHistoryResident(current, ts)
}

func (s *Store) isHistoryResident(current *item, ts Timestamp) bool {
	r := rollback{state: current.state()}
	s.rollBackInMemory(&r, current.key(), ts)
	return r.isComplete(ts)
}

// IsBulk reports whether the preload may read hundreds of keys for its caller.
func (p *Preload) IsBulk() bool { return p.keyCount >= minBulkKeys }

// MeasureReads returns the number of keys that ReadEngine has read, and their size with that of the undo chunks,
// which count up to maxMeasuredUndoBytes.
func (p *Preload) MeasureReads() (keyCount, size int) {
	for _, entry := range p.entries {
		size += len(entry.key) + len(entry.state.value)
	}
	return len(p.entries), size + min(p.history.readBytes, maxMeasuredUndoBytes)
}

// ReadEngine reads the next part of the preload, and is repeated until it returns true. The whole preload has the first
// keys, up to about maxSize bytes. It may run concurrently with calls to the Store.
func (p *Preload) ReadEngine(maxSize int) (isComplete bool) {
	if !p.hasLatestStates {
		if p.hasLatestStates = p.readLatestStates(maxSize); !p.hasLatestStates {
			return false
		}
		p.startHistory()
	}
	if !p.history.advanceRollbacks(maxSize) {
		return false
	}
	if complete := p.history.rollbacks; len(complete) > 0 {
		p.rollbacksByKey = make(map[string]storedRollback, len(complete))
		for _, r := range complete {
			p.rollbacksByKey[string(r.key)] = *r
		}
	}
	return true
}

func (p *Preload) readAllParts(maxSize int) {
	for isComplete := false; !isComplete; {
		isComplete = p.ReadEngine(maxSize)
	}
}

// IsExpired reports that the safe point has passed the preload's timestamp. It is called like a method of the Store.
func (p *Preload) IsExpired() bool { return p.ts < p.store.safePoint }

func (p *Preload) readLatestStates(maxSize int) (isComplete bool) {
	if p.fill != nil {
		p.entries = p.fill.readEngine(p.store.space, p.ts)
		// Only the cache can remember that a range is empty.
		p.bypassesCache = p.bypassesCache && !p.fill.isSparse
	}
	var engineKey []byte
	for readCount := 0; len(p.keys) > 0 && p.valueBytes < maxSize; readCount, p.keys = readCount+1, p.keys[1:] {
		if readCount == maxPartReads {
			return false
		}
		engineKey = appendDataKey(engineKey[:0], p.keys[0])
		state := readKeyState(p.store.space, engineKey)
		p.entries, p.valueBytes = append(p.entries, storedEntry{p.keys[0], state}), p.valueBytes+len(state.value)
	}
	return true
}

func (p *Preload) startHistory() {
	for _, entry := range p.entries {
		if !p.omitsHistory && entry.state.commitTS > p.ts {
			p.rollbacks = append(p.rollbacks, planRollback(entry.key, entry.state))
		}
	}
	if p.fill != nil {
		// readEngine may have truncated the window to a small part of the cached keys that were planned.
		p.rollbacks = slices.DeleteFunc(p.rollbacks, func(r *storedRollback) bool { return !p.fill.window.contains(r.key) })
		// A key's cached state precedes its stored one, which may be older.
		slices.SortStableFunc(p.rollbacks, func(a, b *storedRollback) int { return int(p.fill.step) * bytes.Compare(a.key, b.key) })
		p.rollbacks = slices.CompactFunc(p.rollbacks, func(a, b *storedRollback) bool { return bytes.Equal(a.key, b.key) })
	}
	for _, r := range p.rollbacks {
		if previous := p.previousRollbacks[string(r.key)]; previous.isFinal {
			r.rollback = previous.rollback
		}
	}
	p.history.startRollbacks(p.rollbacks)
	p.rollbacks, p.previousRollbacks = nil, nil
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
