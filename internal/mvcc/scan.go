package mvcc

import (
	"bytes"
	"math"

	"github.com/primakv/primakv/internal/keyspace"
)

// maxInvisibleEntries is the number of entries that one Scan examines in vain before it pauses.
const maxInvisibleEntries = 4096

// ScanOptions select the keys of a Scan.
type ScanOptions struct {
	Start, End  []byte // A half-open range. An empty End means no upper bound.
	TS          Timestamp
	Reverse     bool
	SkipChanged bool // Omit the keys that have changed above TS.
	// ExpectedCount is about the number of keys that the caller will visit. It sizes the reads of the engine.
	ExpectedCount int
}

// Scan calls visit for each key that is live at options.TS, in order, until visit returns false.
// visit must not call the Store, or modify or retain its arguments.
//
// resume is nil unless the scan paused after examining many invisible entries. The caller then
// continues with resume as Start, or as End if options.Reverse is true.
func (s *Store) Scan(options ScanOptions, visit func(key, value []byte) bool) (resume []byte) {
	t := s.newTraversal(keyRange{options.Start, options.End}, options.TS, maxInvisibleEntries)
	t.expectedCount = options.ExpectedCount
	if options.Reverse {
		t.step = backward
	}
	isPaused := t.run(func(current *item) bool {
		if !options.SkipChanged || current.commitTS <= t.ts {
			if value, found := s.readValue(current, t.ts); found {
				t.expectedCount--
				return visit(current.key(), value)
			}
		}
		t.invisibleAllowance--
		return true
	})
	switch {
	case !isPaused:
		return nil
	case options.Reverse:
		return t.remaining.end
	}
	return t.remaining.start
}

// FindChange returns a key in [start, end) that has a version or delta above ts, deletions
// included. An empty end means no upper bound. The key belongs to the caller.
func (s *Store) FindChange(start, end []byte, ts Timestamp) (key []byte, found bool) {
	if ts >= s.maxCommitTS {
		return nil, false
	}
	t := s.newTraversal(keyRange{start, end}, ts, math.MaxInt)
	t.needsOnlyChanges = true
	t.run(func(current *item) bool {
		if current.commitTS > ts {
			key, found = bytes.Clone(current.key()), true
		}
		return !found
	})
	return key, found
}

// keyRange is [start, end). An empty end means no upper bound.
type keyRange struct{ start, end []byte }

func (r keyRange) endsAtOrBefore(key []byte) bool {
	return len(r.end) > 0 && bytes.Compare(r.end, key) <= 0
}

func (r keyRange) startsAfter(key []byte) bool { return bytes.Compare(r.start, key) > 0 }

func (r keyRange) isEmpty() bool { return r.endsAtOrBefore(r.start) }

// traversal visits the items of a range, except some that are empty since ts. It reads only the
// cache, which it fills from the engine on reaching a gap that is not known to be empty.
type traversal struct {
	store              *Store
	remaining          keyRange
	ts                 Timestamp
	step               direction
	needsOnlyChanges   bool // The items that have not changed above ts may be omitted.
	invisibleAllowance int
	expectedCount      int // The keys that are still to be visited, if known.
}

func (s *Store) newTraversal(keys keyRange, ts Timestamp, invisibleAllowance int) traversal {
	return traversal{store: s, remaining: keys, ts: min(ts, maxReadTS), step: forward, invisibleAllowance: invisibleAllowance}
}

// run calls visit until it returns false, the range ends or the allowance is used up. It returns
// true in the last case.
func (t *traversal) run(visit func(*item) bool) (isPaused bool) {
	for loadLimit := minFillKeys; !t.remaining.isEmpty(); loadLimit = min(4*loadLimit, maxFillKeys) {
		if t.visitCached(visit) || t.remaining.isEmpty() {
			return false
		}
		if t.invisibleAllowance <= 0 {
			return true
		}
		t.store.reclaimMemory()
		t.fillCache(min(max(loadLimit, t.expectedCount), maxFillKeys))
	}
	return false
}

// visitCached visits cached items. Unless it is done, it sets remaining to the unvisited keys.
func (t *traversal) visitCached(visit func(*item) bool) (isDone bool) {
	if t.step == backward {
		return t.visitBackward(visit)
	}
	return t.visitForward(visit)
}

func (t *traversal) visitForward(visit func(*item) bool) (isDone bool) {
	position := t.store.cache.ordered.seekFloor(t.remaining.start)
	t.store.cache.getItemAt(&position).isReferenced = true
	for isFirst := true; isFirst || position.advanceSkipping(forward, t.ts+1); isFirst = false {
		current := t.examine(&position)
		if isFirst && t.remaining.startsAfter(current.key()) {
			if t.needsFill(&position, current) {
				return false
			}
			continue
		}
		if t.remaining.endsAtOrBefore(current.key()) || !visit(current) {
			return true
		}
		if t.invisibleAllowance <= 0 || t.needsFill(&position, current) {
			t.remaining.start = keyspace.Successor(current.key())
			return false
		}
	}
	return true
}

// visitBackward is visitForward in descending order, in which a gap precedes its entry.
func (t *traversal) visitBackward(visit func(*item) bool) (isDone bool) {
	position := t.store.cache.seekBelow(t.remaining.end)
	for {
		current := t.examine(&position)
		if t.needsFill(&position, current) {
			if position.advance(forward) {
				if next := t.store.cache.getItemAt(&position).key(); !t.remaining.endsAtOrBefore(next) {
					t.remaining.end = bytes.Clone(next)
				}
			}
			return false
		}
		if current.keyLength == 0 || t.remaining.startsAfter(current.key()) || !visit(current) {
			return true
		}
		if t.invisibleAllowance <= 0 {
			t.remaining.end = bytes.Clone(current.key())
			return false
		}
		if !position.advanceSkipping(backward, t.ts+1) {
			return true
		}
	}
}

// examine returns the item at position, and lets later traversals skip it if it is not live.
func (t *traversal) examine(position *cursor) *item {
	current := t.store.cache.getItemAt(position)
	if !current.isLive {
		current.isMarkedEmpty = true
		position.markEmpty(current.commitTS)
	}
	// The item that ends an empty range keeps it known, but the tombstones inside it do not.
	if current.isLive || position.getGapSince() == never {
		current.isReferenced = true
	}
	return current
}

// needsFill reports whether the traversal must read the gap after current from the engine.
func (t *traversal) needsFill(position *cursor, current *item) bool {
	if position.getGapSince() <= t.ts {
		return false
	}
	// A tombstone can be skipped only together with its gap, so that gap is always worth reading.
	isTombstone := !current.isLive && current.commitTS > 0
	return !t.needsOnlyChanges || t.ts < t.store.maxUncachedTS || isTombstone
}
