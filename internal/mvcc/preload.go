package mvcc

// Preload reads uncached keys from the engine, so that a following Get does not wait for the disk.
type Preload struct {
	store           *Store
	checkpointCount uint64   // Of store, when keys were uncached.
	keys            [][]byte // Parallel to states, which may be shorter.
	states          []keyState
}

// PlanPreload returns nil if Get can read all of keys at ts without the engine.
func (s *Store) PlanPreload(keys [][]byte, ts Timestamp) *Preload {
	var uncached [][]byte
	for _, key := range keys {
		if s.cache.find(key) != nil {
			continue
		}
		if position := s.cache.ordered.seek(key); !position.isGapEmptyAt(ts) {
			uncached = append(uncached, key)
		}
	}
	if uncached == nil {
		return nil
	}
	return &Preload{store: s, checkpointCount: s.checkpointCount, keys: uncached}
}

// ReadEngine reads the first keys, up to about maxSize bytes. It may run concurrently with calls to
// the Store.
func (p *Preload) ReadEngine(maxSize int) {
	var engineKey []byte
	for _, key := range p.keys {
		engineKey = appendDataKey(engineKey[:0], key)
		var state keyState
		if record, found := p.store.space.Get(engineKey, nil); found {
			state = decodeKeyState(record)
		}
		p.states = append(p.states, state)
		if maxSize -= len(state.value); maxSize <= 0 {
			return
		}
	}
}

// FillCache caches what ReadEngine has read. It is called like a method of the Store.
func (p *Preload) FillCache() {
	s := p.store
	// A later checkpoint may have stored a newer state of a key, which may then have been evicted.
	if s.checkpointCount != p.checkpointCount {
		return
	}
	s.reclaimMemory()
	for index, state := range p.states {
		if key := p.keys[index]; s.cache.find(key) == nil {
			if position := s.cache.ordered.seek(key); position.getGapSince() > s.safePoint {
				s.cacheStoredState(&position, key, state)
			}
		}
	}
}
