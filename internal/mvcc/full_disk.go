package mvcc

import "github.com/primakv/primakv/internal/diskspace"

// MinEvictedValueSize is the size from which a deletion on a full disk leaves a cached value in the engine. A smaller one
// takes about as much space in the undo log as the tombstone that would have to stay dirty.
const MinEvictedValueSize = 1 << 10

// evictBeforeDeletion makes the deletion of a stored value on a full disk a blind write, which does not copy the value to
// the undo log. That changes no result, since reclaimMemory may evict any clean item that is not frozen.
func (s *Store) evictBeforeDeletion(key []byte) {
	if diskspace.GetLevel(s.budget.GetDiskSpace()) < diskspace.Full {
		return
	}
	if current := s.cache.find(key); current != nil && !s.cache.isFrozen(current) && current.status == statusClean && len(current.value()) >= MinEvictedValueSize {
		s.maxUncachedTS = max(s.maxUncachedTS, current.commitTS)
		s.cache.remove(current, false)
	}
}
