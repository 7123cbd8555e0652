package mvcc

import "github.com/primakv/primakv/internal/engine"

// PlanPreload returns nil if Get can read all of keys at ts without the engine. Otherwise it returns
// a function that reads and discards the other keys, up to about maxSize bytes, so that a following
// Get does not wait for the disk. That function may run concurrently with calls to the Store.
func (s *Store) PlanPreload(keys [][]byte, ts Timestamp, maxSize int) (preload func()) {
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
	return func() { preloadKeys(s.space, uncached, maxSize) }
}

func preloadKeys(space engine.Space, keys [][]byte, maxSize int) {
	var engineKey, record []byte
	for ; len(keys) > 0 && maxSize > 0; keys = keys[1:] {
		engineKey = appendDataKey(engineKey[:0], keys[0])
		record, _ = space.Get(engineKey, record[:0])
		maxSize -= len(record)
	}
}
