package mvcc

import (
	"bytes"
	"slices"

	"github.com/primakv/primakv/internal/engine"
)

// Limits of one fill. The minimum reads ahead for the following head scans of a queue.
const (
	minFillKeys        = 16
	minBulkKeys        = 256
	maxFillKeys        = 1024
	maxFillBytes       = 256 << 10
	maxFillSkippedKeys = 16 << 10
	// maxPassedPerEntry allows for an overwritten value in several levels of the engine.
	maxPassedPerEntry = 8
)

const (
	// blindWritesPerFill amortizes a fill, which costs about as much as ten lookups.
	blindWritesPerFill = 128
	maxBlindFillGaps   = 256
)

// countBlindWrite reads the gaps after key for a sample of the blind writes. Each blind write
// costs a checkpoint one lookup, and the later writes to a gap that is known to be empty are not blind.
func (s *Store) countBlindWrite(key []byte) {
	if s.blindWriteCount++; s.blindWriteCount%blindWritesPerFill != 0 {
		return
	}
	// A range with uncached stored keys is not worth caching for writes.
	isCached := func(key []byte) bool { return s.cache.find(key) != nil }
	fill := rangeFill{window: keyRange{start: key}, step: forward, entryLimit: 1, skipLimit: maxFillKeys, isCached: isCached}
	position := s.cache.ordered.seekFloor(key)
	for gapCount := 1; fill.window.end == nil && position.advance(forward); gapCount++ {
		if gapCount == maxBlindFillGaps {
			fill.truncateWindow(s.cache.getItemAt(&position).key())
		}
	}
	skipIfDamaged(func() {
		s.cacheEntries(fill.readEngine(s.space, s.safePoint)...)
		fill.markGapsEmpty(s)
	})
}

// rangeFill makes a window of keys readable from the cache alone: it caches the stored keys and the
// bounds of the window, and records that the gaps between them are empty.
type rangeFill struct {
	window                keyRange
	step                  direction
	entryLimit, skipLimit int
	isCached              func(key []byte) bool // Lets readEngine omit keys. It is nil outside the loop.
	// deletedKeys, in the order of step, have tombstones that stay cached until a checkpoint ends.
	deletedKeys       [][]byte
	cachedAbsentCount int // The cached items of the window that are not live.

	endState   keyState  // Of the key at which the window ends.
	emptySince Timestamp // The tombstones that readEngine has skipped are at or below it.
	isSparse   bool      // The window has more than maxPassedPerEntry stored or cached entries for each that readEngine returned.
}

// planPreload returns the preload of the next part of the remaining range.
func (t *traversal) planPreload() *Preload {
	c := t.store.cache
	// The limit grows with the keys that a repeated scan passes, and so amortizes the repetition.
	keyLimit := min(max(t.minPreloadKeys, t.expectedCount-t.visitedCount, t.visitedCount), maxFillKeys)
	fill := &rangeFill{window: t.remaining, step: t.step, entryLimit: keyLimit, skipLimit: maxFillSkippedKeys}
	position := t.seekFirst()
	var rollbacks []*storedRollback
	hasUnknownGap, visibleCount := false, 0
	for count, ok := 0, true; ok; count, ok = count+1, position.advance(t.step) {
		current := c.getItemAt(&position)
		if count > 0 && (visibleCount >= keyLimit || count >= maxUnproductiveSteps || t.remaining.endsAtOrBefore(current.key())) {
			fill.truncateWindow(current.key())
			break
		}
		hasUnknownGap = hasUnknownGap || !position.isGapEmptyAt(t.ts)
		if t.step == backward && t.remaining.startsAfter(current.key()) {
			break
		}
		switch {
		case t.remaining.startsAfter(current.key()):
		case t.needsHistory && current.commitTS > t.ts:
			rollbacks = append(rollbacks, planRollback(current.key(), current.state()))
			visibleCount++
		case current.isLive:
			visibleCount++
		default:
			if fill.cachedAbsentCount++; c.mayHideStoredKey(current) {
				fill.deletedKeys = append(fill.deletedKeys, bytes.Clone(current.key()))
			}
		}
	}
	p := t.store.newPreload(t.ts, rollbacks)
	p.keyCount, p.omitsHistory = keyLimit, !t.needsHistory
	if hasUnknownGap {
		p.fill, p.bypassesCache = fill, t.needsHistory && t.expectedCount >= minBulkKeys
	}
	return p
}

// truncateWindow moves the bound of the window that the scan reaches last to key, if it is inside.
func (f *rangeFill) truncateWindow(key []byte) {
	switch {
	case f.window.startsAfter(key) || f.window.endsAtOrBefore(key):
	case f.step == forward:
		f.window.end = bytes.Clone(key)
	default:
		f.window.start = bytes.Clone(key)
	}
}

// readEngine returns the first stored keys of the window that are live or have changed above ts, and
// truncates the window to the part that it has read.
func (f *rangeFill) readEngine(space engine.Space, ts Timestamp) (entries []storedEntry) {
	iterator := newDataIterator(space, f.window)
	defer iterator.Close()
	first, next := iterator.First, iterator.Next
	if f.step == backward {
		first, next = iterator.Last, iterator.Prev
	}
	var size, skippedCount int
	for ok := first(); ok; ok = next() {
		key, record := iterator.Key()[1:], iterator.Value()
		isLast := len(entries) >= f.entryLimit || size >= maxFillBytes || skippedCount >= f.skipLimit
		if state := decodeKeyState(record); !isLast && !state.isLive && state.commitTS <= ts && !bytes.Equal(key, f.window.start) {
			f.emptySince, skippedCount = max(f.emptySince, state.commitTS), skippedCount+1
			continue
		}
		if !isLast && (f.isDeleted(key) || f.isCached != nil && f.isCached(key)) {
			continue
		}
		copied := slices.Concat(key, record)
		entries, size = append(entries, storedEntry{copied[:len(key)], decodeKeyState(copied[len(key):])}), size+len(copied)
		if isLast {
			f.truncateWindow(key)
			break
		}
	}
	f.isSparse = iterator.CountPassedEntries()+f.cachedAbsentCount > maxPassedPerEntry*max(len(entries), 1)
	switch end, last := f.window.end, len(entries)-1; {
	case last >= 0 && bytes.Equal(entries[last].key, end):
		f.endState, entries = entries[last].state, entries[:last]
	case len(end) > 0:
		f.endState = readKeyState(space, appendDataKey(nil, end))
	}
	return entries
}

// isDeleted reports whether key is in deletedKeys, from which it removes the keys that precede it.
func (f *rangeFill) isDeleted(key []byte) bool {
	for len(f.deletedKeys) > 0 && int(f.step)*bytes.Compare(f.deletedKeys[0], key) < 0 {
		f.deletedKeys = f.deletedKeys[1:]
	}
	return len(f.deletedKeys) > 0 && bytes.Equal(f.deletedKeys[0], key)
}

// markGapsEmpty requires that the entries of readEngine are cached.
func (f *rangeFill) markGapsEmpty(s *Store) {
	// The successor of a cached key needs no entry, because no key lies between them.
	if predecessor, ok := bytes.CutSuffix(f.window.start, []byte{0}); !ok || s.cache.find(predecessor) == nil {
		s.cacheEntries(storedEntry{key: f.window.start})
	}
	s.cacheEntries(storedEntry{f.window.end, f.endState})
	position := s.cache.ordered.seekFloor(f.window.start)
	for ok := true; ok && !f.window.endsAtOrBefore(s.cache.getItemAt(&position).key()); ok = position.advance(forward) {
		position.setGapSince(min(position.getGapSince(), f.emptySince))
	}
}

func newDataIterator(space engine.Space, keys keyRange) engine.Iterator {
	end := []byte{dataPrefix + 1}
	if len(keys.end) > 0 {
		end = appendDataKey(nil, keys.end)
	}
	return space.NewIterator(appendDataKey(nil, keys.start), end)
}
