package mvcc

import (
	"encoding/binary"

	"github.com/primakv/primakv/internal/keyspace"
)

// Version is the state of a key at a timestamp.
type Version struct {
	Value   []byte // Read-only, and valid until the next call to the Store.
	Found   bool
	Changed bool // A version or delta above the timestamp exists.
}

// Get returns the version of key at ts.
func (s *Store) Get(key []byte, ts Timestamp) Version {
	current := s.findItem(key, ts)
	if current == nil {
		return Version{}
	}
	value, found := s.readValue(current, ts)
	return Version{Value: value, Found: found, Changed: current.commitTS > ts}
}

// ChangedSince reports whether key has a version or delta above ts.
func (s *Store) ChangedSince(key []byte, ts Timestamp) bool {
	var current *item
	if ts >= s.maxUncachedTS {
		current = s.cache.find(key)
	} else {
		current = s.findItem(key, ts)
	}
	return current != nil && current.commitTS > ts
}

// findItem returns the item of key, or nil if key is known to be absent at and above ts.
func (s *Store) findItem(key []byte, ts Timestamp) *item {
	if current := s.cache.find(key); current != nil {
		current.isReferenced = true
		return current
	}
	s.reclaimMemory()
	position := s.cache.ordered.seek(key)
	if position.isGapEmptyAt(ts) {
		return nil
	}
	return s.loadItemAt(&position, key)
}

// loadItem returns the item of key. It caches the key if necessary, even if it is absent.
func (s *Store) loadItem(key []byte) *item {
	if current := s.cache.find(key); current != nil {
		return current
	}
	position := s.cache.ordered.seek(key)
	return s.loadItemAt(&position, key)
}

// loadItemAt caches key, which is not cached and belongs at position.
func (s *Store) loadItemAt(position *cursor, key []byte) *item {
	var state keyState
	if position.getGapSince() > s.safePoint {
		state = s.readStoredState(appendDataKey(s.keyBuffer[:0], key))
	}
	return s.cacheStoredState(position, key, state)
}

func (s *Store) cacheStoredState(position *cursor, key []byte, state keyState) *item {
	s.addReclaimCredit(len(key) + len(state.value))
	return s.cache.insert(position, key, state, statusClean, state.isLive || state.commitTS > 0)
}

// readStoredState returns the state under engineKey, or the zero state if there is none. It takes
// engineKey as the next keyBuffer, and the returned value is in recordBuffer.
func (s *Store) readStoredState(engineKey []byte) keyState {
	s.keyBuffer = engineKey
	if cap(s.recordBuffer) > maxBlockSize {
		s.recordBuffer = nil
	}
	record, found := s.space.Get(engineKey, s.recordBuffer[:0])
	if !found {
		return keyState{}
	}
	s.recordBuffer = record
	return decodeKeyState(record)
}

// readValue returns the value of current at ts. It undoes writes, newest first, until none above
// ts remains, and then reapplies the undone deltas at or below ts, which arrived out of order.
func (s *Store) readValue(current *item, ts Timestamp) (value []byte, found bool) {
	state := current.state()
	lateSum, hasLateDelta := uint64(0), false
	for address := state.undo; state.commitTS > ts; {
		record := s.undo.read(address)
		if record.skip.minCommitTS > ts {
			address = record.skip.target
			continue
		}
		if record.isDelta && record.commitTS <= ts {
			lateSum, hasLateDelta = lateSum+record.delta, true
		}
		if state = record.previous; record.isBlind {
			state = s.readBlindBase(current.key(), address)
		}
		address = state.undo
	}
	if hasLateDelta {
		return binary.LittleEndian.AppendUint64(s.counterBuffer[:0], decodeCounter(state.value)+lateSum), true
	}
	if !state.isLive {
		return nil, false
	}
	return state.value, true
}

// readBlindBase returns the state of key before the blind write at address. The checkpoint that
// overwrites that state moves it to the base key, and may commit at any time, so the data key is
// read first.
func (s *Store) readBlindBase(key []byte, address undoAddress) keyState {
	if state := s.readStoredState(appendDataKey(s.keyBuffer[:0], key)); state.undo < address {
		return state
	}
	return s.readStoredState(makeBaseKey(address))
}

func decodeCounter(value []byte) uint64 {
	if len(value) != keyspace.CounterSize {
		return 0
	}
	return binary.LittleEndian.Uint64(value)
}
