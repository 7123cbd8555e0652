package mvcc

import "bytes"

// A long scan bypasses the cache, which would otherwise evict the keys of other callers for keys that
// are read once. See journal/cold-scans.md.

// canBypass reports whether p has the stored keys with which the remaining range begins.
func (t *traversal) canBypass(p *Preload) bool {
	if p == nil || !p.bypassesCache || p.ts != t.ts || !p.isCurrent() {
		return false
	}
	window := p.fill.window
	if t.step == forward {
		return !window.startsAfter(t.remaining.start) && !window.endsAtOrBefore(t.remaining.start)
	}
	return !t.remaining.endsAtOrBefore(window.start) && (len(window.end) == 0 || t.remaining.endsAtOrBefore(window.end))
}

// visitMerged visits the cached items and the entries of p in its window. Unless it is done, it sets
// remaining to the keys after the window.
func (t *traversal) visitMerged(p *Preload, visit func(key []byte, state keyState) bool) (isDone bool) {
	c, window, entries := t.store.cache, p.fill.window, p.entries
	position := t.seekFirst()
	for hasItem := true; hasItem || len(entries) > 0; {
		var next storedEntry
		order := 1 // Of the next item relative to the next entry.
		if hasItem {
			current := c.getItemAt(&position)
			if next, order = (storedEntry{current.key(), current.state()}), -1; len(entries) > 0 {
				order = int(t.step) * bytes.Compare(next.key, entries[0].key)
			}
		}
		if order > 0 {
			next = entries[0]
		} else {
			hasItem = position.advance(t.step)
		}
		if order >= 0 {
			entries = entries[1:]
		}
		if t.step == forward && window.endsAtOrBefore(next.key) || t.step == backward && window.startsAfter(next.key) {
			break
		}
		if t.remaining.contains(next.key) && !visit(next.key, next.state) {
			return true
		}
	}
	if t.step == forward {
		t.remaining.start = window.end
		return len(window.end) == 0
	}
	t.remaining.end = window.start
	return len(window.start) == 0
}
