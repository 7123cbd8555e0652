package mvcc

import (
	"bytes"

	"github.com/primakv/primakv/internal/engine"
)

// Limits of one fill. The first fill of a traversal reads ahead for the following head scans of a
// queue, and later ones grow to amortize the iterator.
const (
	minFillKeys        = 16
	maxFillKeys        = 1024
	maxFillBytes       = 256 << 10
	maxFillCachedKeys  = 256
	maxFillSkippedKeys = 1024
)

// blindWritesPerFill amortizes a fill, which costs about as much as ten lookups.
const blindWritesPerFill = 128

// countBlindWrite reads the gaps after key for a sample of the blind writes. Each blind write
// costs a checkpoint one lookup, and the later writes to a gap that is known to be empty are not blind.
func (s *Store) countBlindWrite(key []byte) {
	if s.blindWriteCount++; s.blindWriteCount%blindWritesPerFill == 0 {
		t := s.newTraversal(keyRange{start: key}, s.safePoint, maxInvisibleEntries)
		t.fillCache(1) // A range with uncached stored keys is not worth caching for writes.
	}
}

// fillCache makes the next part of the remaining range readable from the cache alone. It caches up
// to loadLimit stored keys, and the bounds of that part, and records that its gaps are empty.
func (t *traversal) fillCache(loadLimit int) {
	s := t.store
	window, emptySince := t.loadStoredKeys(t.selectWindow(), loadLimit)
	// The successor of a cached key needs no entry, because no key lies between them.
	if predecessor, ok := bytes.CutSuffix(window.start, []byte{0}); !ok || s.cache.find(predecessor) == nil {
		s.loadItem(window.start)
	}
	s.loadItem(window.end)

	position := s.cache.ordered.seekFloor(window.start)
	for ok := true; ok && !window.endsAtOrBefore(s.cache.getItemAt(&position).key()); ok = position.advance(forward) {
		position.setGapSince(min(position.getGapSince(), emptySince))
	}
}

// selectWindow returns the next part of the remaining range, with at most maxFillCachedKeys.
func (t *traversal) selectWindow() keyRange {
	var position cursor
	if t.step == forward {
		position = t.store.cache.ordered.seekFloor(t.remaining.start)
	} else {
		position = t.store.cache.seekBelow(t.remaining.end)
	}
	for range maxFillCachedKeys {
		if !position.advance(t.step) {
			return t.remaining
		}
	}
	return t.truncateWindow(t.remaining, t.store.cache.getItemAt(&position).key())
}

// truncateWindow moves the bound of window that the traversal reaches last to key, if it is inside.
func (t *traversal) truncateWindow(window keyRange, key []byte) keyRange {
	switch {
	case window.startsAfter(key) || window.endsAtOrBefore(key):
	case t.step == forward:
		window.end = bytes.Clone(key)
	default:
		window.start = bytes.Clone(key)
	}
	return window
}

// loadStoredKeys caches the stored keys of window that are live or have changed above t.ts. It
// returns the part of window that it has read, whose uncached keys are empty since emptySince.
func (t *traversal) loadStoredKeys(window keyRange, loadLimit int) (read keyRange, emptySince Timestamp) {
	s := t.store
	iterator := newDataIterator(s.space, window)
	defer iterator.Close()
	first, next := iterator.First, iterator.Next
	if t.step == backward {
		first, next = iterator.Last, iterator.Prev
	}
	var loadedCount, loadedBytes, skippedCount int
	for ok := first(); ok; ok = next() {
		key, state := iterator.Key()[1:], decodeKeyState(iterator.Value())
		isLast := loadedCount >= loadLimit || loadedBytes+len(state.value) >= maxFillBytes || skippedCount >= maxFillSkippedKeys
		switch {
		case !isLast && !state.isLive && state.commitTS <= t.ts:
			emptySince = max(emptySince, state.commitTS)
			skippedCount++
			t.invisibleAllowance--
		case s.cache.find(key) == nil:
			position := s.cache.ordered.seek(key)
			s.cacheStoredState(&position, key, state)
			loadedCount++
			loadedBytes += len(key) + len(state.value)
		}
		if isLast {
			return t.truncateWindow(window, key), emptySince
		}
	}
	return window, emptySince
}

func newDataIterator(space engine.Space, keys keyRange) engine.Iterator {
	end := []byte{dataPrefix + 1}
	if len(keys.end) > 0 {
		end = appendDataKey(nil, keys.end)
	}
	return space.NewIterator(appendDataKey(nil, keys.start), end)
}
