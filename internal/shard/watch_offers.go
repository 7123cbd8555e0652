package shard

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/mvcc"
	"github.com/primakv/primakv/internal/wire"
)

// This file serves the watches that wait for a free entry. The leader offers each entry to one watch,
// and to the next if it is still free after reservationTimeout. An offer hides nothing from scans, so
// a worker may claim another entry than the one that woke it.

// maxDueCheckDelay bounds the lifetime of a timer, which cannot be cancelled.
const maxDueCheckDelay = time.Minute

// deferOffers examines watched once at the end of the batch, however many of its keys change.
func (l *leader) deferOffers(watched *watchedRange) {
	if watched.isOfferDeferred || !watched.awaitsEntry() {
		return
	}
	watched.isOfferDeferred = true
	l.config.Loop.Defer(func() {
		if watched.isOfferDeferred = false; l.isCurrent() && watched.awaitsEntry() {
			l.offerEntries(watched, []byte(watched.start), l.watches.addedCount)
		}
	})
}

func (r *watchedRange) awaitsEntry() bool {
	return r.waitingCount > r.waiting[wire.WatchKind_WATCH_CHANGE].Len()
}

// offerEntries offers the free entries of watched from start onward. lastOrder is that of the newest watch when the search began.
func (l *leader) offerEntries(watched *watchedRange, start []byte, lastOrder uint64) {
	options := mvcc.ScanOptions{Start: start, End: []byte(watched.end), TS: math.MaxUint64}
	if pause := l.store.Scan(options, func(key, _ []byte) bool { return l.isTaken(key, 0, 0) || l.offerEntry(watched, key) }); pause.IsPaused() {
		l.resumeSearchAfterPause(watched, pause, func() {
			if l.isCurrent() && watched.awaitsEntry() {
				l.offerEntries(watched, pause.GetResume(start), lastOrder)
			}
		})
		return
	}
	watched.scannedOrder = max(watched.scannedOrder, lastOrder)
	for held := range l.locks.IterateReleasedPuts([]byte(watched.start), options.End) {
		if l.isFreeReleasedPut(held, math.MaxUint64, 0) && !l.offerEntry(watched, held.Mutation.Key) {
			return
		}
	}
}

// offerEntry fires a watch for the free entry at key, unless one has just fired. It returns false if
// no watch accepts the entry, and therefore no later one.
func (l *leader) offerEntry(watched *watchedRange, key []byte) bool {
	if l.watches.getOffer(keyspace.AliasKey(key)) != nil {
		return true
	}
	w := l.findAcceptingWatch(watched, key)
	if w == nil {
		return false
	}
	for overlapping := range l.watches.iterateRanges(keyspace.AliasKey(key)) {
		if overlapping != watched {
			w = selectOlder(w, l.findAcceptingWatch(overlapping, key))
		}
	}
	l.fireWatch(w)
	w.offeredKey = string(key)
	w.isRepeatable = w.offeredKey != w.watched.repeatedKey && l.watches.hasOffer(w.watched.start, w.watched.end)
	l.watches.offers.Set(w.offeredKey, w)
	l.config.Loop.After(reservationTimeout, func() {
		if l.isCurrent() && l.watches.getOffer(w.offeredKey) == w {
			l.removeWatch(w)
		}
	})
	return watched.awaitsEntry()
}

// getOffer returns the watch that the entry at key has just fired, or nil.
func (t *watchTable) getOffer(key string) *watch {
	w, _ := t.offers.Get(key)
	return w
}

// hasOffer reports whether an entry in [start, end) has just fired a watch.
func (t *watchTable) hasOffer(start, end string) (exists bool) {
	t.offers.Ascend(start, func(key string, _ *watch) bool {
		exists = key < end
		return false
	})
	return exists
}

// findFreeOfferedKey returns the lowest key in watched whose entry has an offer and is still free, or nil.
func (l *leader) findFreeOfferedKey(watched *watchedRange) (freeKey []byte) {
	l.watches.offers.Ascend(watched.start, func(key string, _ *watch) bool {
		isInRange := key < watched.end
		if isInRange && l.isFree([]byte(key)) {
			freeKey = []byte(key)
		}
		return isInRange && freeKey == nil
	})
	return freeKey
}

// repeatOffer passes on one free entry of a watched range in which a skip-locked scan from scanStart has
// found nothing. The worker that scanned may have lost its entry to the one that was woken for a later
// entry, which its own snapshot lacks. That entry would otherwise wait until its offer expires.
func (l *leader) repeatOffer(scanStart string) {
	var unused *watch
	l.watches.offers.Ascend(scanStart, func(key string, w *watch) bool {
		isInRange := w.watched.start <= scanStart
		if isInRange && w.isRepeatable && l.isFree([]byte(key)) {
			unused, w.watched.repeatedKey = w, key
		}
		return isInRange && unused == nil
	})
	l.removeWatch(unused)
}

func (l *leader) isFree(key []byte) bool {
	held := l.locks.GetLocks(key)
	return held != nil && l.isFreeReleasedPut(held, math.MaxUint64, 0) || !l.isTaken(key, 0, 0)
}

// findAcceptingWatch returns the oldest watch for which the entry at key is due. If there is none, it
// returns nil and schedules the next check.
func (l *leader) findAcceptingWatch(watched *watchedRange, key []byte) *watch {
	for w := range watched.iterateWaiting(wire.WatchKind_WATCH_ENTRY) {
		return selectOlder(w, l.findDueWatch(watched, key))
	}
	return l.findDueWatch(watched, key)
}

// selectOlder returns w if other is nil.
func selectOlder(w, other *watch) *watch {
	if other != nil && other.order < w.order {
		return other
	}
	return w
}

// findDueWatch is findAcceptingWatch for the watches of due entries.
func (l *leader) findDueWatch(watched *watchedRange, key []byte) *watch {
	if watched.waiting[wire.WatchKind_WATCH_DUE_ENTRY].Len() == 0 {
		return nil
	}
	dueAt, now, delay := watched.decodeDueTime(key), l.config.Loop.Now(), maxDueCheckDelay
	for w := range watched.iterateWaiting(wire.WatchKind_WATCH_DUE_ENTRY) {
		if delay = min(delay, dueAt-w.getCallerTime(now)); delay <= 0 {
			return w
		}
	}
	l.scheduleDueCheck(watched, delay)
	return nil
}

func (r *watchedRange) decodeDueTime(key []byte) time.Duration {
	var encodedTime [8]byte
	copy(encodedTime[:], key[len(r.start):])
	return time.Duration(min(binary.BigEndian.Uint64(encodedTime[:]), math.MaxInt64))
}

// getCallerTime converts now, a time of the loop, to the clock of the caller of w.
func (w *watch) getCallerTime(now time.Duration) time.Duration {
	return max(0, w.clockOrigin+w.session.clockOffset+now)
}

func isDueCheckEarlier(a, b *watchedRange) bool {
	return cmp.Or(cmp.Compare(a.nextDueCheckAt, b.nextDueCheckAt), cmp.Compare(a.start, b.start), cmp.Compare(a.end, b.end)) < 0
}

func (l *leader) scheduleDueCheck(watched *watchedRange, delay time.Duration) {
	checkAt := l.config.Loop.Now() + delay
	if watched.nextDueCheckAt != 0 && watched.nextDueCheckAt <= checkAt {
		return
	}
	l.watches.cancelDueCheck(watched)
	watched.nextDueCheckAt = checkAt
	l.watches.dueChecks.Set(watched)
	l.startDueTimer(checkAt)
}

func (t *watchTable) cancelDueCheck(watched *watchedRange) {
	if watched.nextDueCheckAt != 0 {
		t.dueChecks.Delete(watched)
		watched.nextDueCheckAt = 0
	}
}

// startDueTimer makes runDueChecks run at checkAt or earlier.
func (l *leader) startDueTimer(checkAt time.Duration) {
	if l.watches.dueTimerAt != 0 && l.watches.dueTimerAt <= checkAt {
		return
	}
	l.watches.dueTimerAt = checkAt
	l.config.Loop.After(checkAt-l.config.Loop.Now(), func() {
		if l.isCurrent() && l.watches.dueTimerAt == checkAt {
			l.watches.dueTimerAt = 0
			l.runDueChecks()
		}
	})
}

func (l *leader) runDueChecks() {
	for watched, exists := l.watches.dueChecks.Min(); exists; watched, exists = l.watches.dueChecks.Min() {
		if watched.nextDueCheckAt > l.config.Loop.Now() {
			l.startDueTimer(watched.nextDueCheckAt)
			return
		}
		l.watches.cancelDueCheck(watched)
		l.deferOffers(watched)
	}
}
