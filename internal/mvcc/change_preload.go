package mvcc

// NeedsChangePreload reports whether ChangedSince(key, ts) would read the engine.
func (s *Store) NeedsChangePreload(key []byte, ts Timestamp) bool {
	if ts >= s.maxUncachedTS || s.cache.find(key) != nil {
		return false
	}
	position := s.cache.ordered.seek(key)
	return !position.isGapEmptyAt(ts)
}

// PlanChangePreload returns the preload of the latest states that ChangedSince needs for keys at ts. It reads no older version.
func (s *Store) PlanChangePreload(keys [][]byte, ts Timestamp) *Preload {
	p := s.newPreload(ts, nil)
	for _, key := range keys {
		if s.NeedsChangePreload(key, ts) {
			p.keys = append(p.keys, key)
		}
	}
	p.keyCount, p.omitsHistory = len(p.keys), true
	return p
}
