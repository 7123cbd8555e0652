package mvcc

import (
	"bytes"

	"github.com/primakv/primakv/internal/keyspace"
)

// keyRange is [start, end). An empty end means no upper bound.
type keyRange struct{ start, end []byte }

func (r keyRange) endsAtOrBefore(key []byte) bool {
	return len(r.end) > 0 && bytes.Compare(r.end, key) <= 0
}

func (r keyRange) startsAfter(key []byte) bool { return bytes.Compare(r.start, key) > 0 }

func (r keyRange) contains(key []byte) bool { return !r.startsAfter(key) && !r.endsAtOrBefore(key) }

func (r keyRange) isEmpty() bool { return r.endsAtOrBefore(r.start) }

// traversal visits the cached items of a range, except some that are empty since ts. It stops at a gap
// that is not known to be empty.
type traversal struct {
	store                       *Store
	whole, remaining            keyRange
	ts                          Timestamp
	step                        direction
	needsOnlyChanges            bool // The items that have not changed above ts may be omitted.
	needsHistory                bool // The visitor reads older versions.
	isBlocked                   bool // The visitor needs the engine for the first item of remaining.
	allowance                   int  // The rest of maxUnproductiveSteps.
	expectedCount, visitedCount int
	minPreloadKeys              int
}

func (s *Store) newTraversal(keys keyRange, ts Timestamp) traversal {
	return traversal{store: s, whole: keys, remaining: keys, ts: min(ts, maxReadTS), step: forward, allowance: maxUnproductiveSteps, minPreloadKeys: minFillKeys}
}

// getPause takes the result of the last visit.
func (t *traversal) getPause(isDone bool) (pause Pause) {
	if isDone && !t.isBlocked || t.remaining.isEmpty() {
		return Pause{}
	}
	if !bytes.Equal(t.remaining.start, t.whole.start) {
		pause.Resume = t.remaining.start
	} else if !bytes.Equal(t.remaining.end, t.whole.end) {
		pause.Resume = t.remaining.end
	}
	if t.isBlocked || t.allowance > 0 {
		pause.Preload = t.planPreload()
	}
	return pause
}

// seekFirst returns the position of the entry whose key or gap begins the remaining range.
func (t *traversal) seekFirst() cursor {
	if t.step == backward {
		return t.store.cache.seekBelow(t.remaining.end)
	}
	return t.store.cache.ordered.seekFloor(t.remaining.start)
}

func (t *traversal) blockAt(key []byte) {
	if t.isBlocked = true; t.step == forward {
		t.remaining.start = bytes.Clone(key)
	} else {
		t.remaining.end = keyspace.Successor(key)
	}
}

// visitCached visits cached items. Unless it is done, it sets remaining to the unvisited keys.
func (t *traversal) visitCached(visit func(*item) bool) (isDone bool) {
	if t.remaining.isEmpty() {
		return true
	}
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
		if t.allowance <= 0 || t.needsFill(&position, current) {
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
		if t.allowance <= 0 {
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
	t.visitedCount++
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
