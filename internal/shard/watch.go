package shard

import (
	"bytes"
	"cmp"
	"container/list"
	"iter"
	"math"
	"strings"
	"time"

	"github.com/rdleal/intervalst/interval"
	"github.com/tidwall/btree"

	"github.com/primakv/primakv/internal/heaplimit"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/mvcc"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

const (
	// maxWatchBytes bounds the memory of one leader's watches: to about 120,000 with short bounds.
	maxWatchBytes = 64 << 20
	// watchOverhead is about the size of a watch and its range, without the bounds.
	watchOverhead = 512
)

// unboundedEnd is above every key and range bound.
var unboundedEnd = strings.Repeat("\xff", keyspace.MaxKeySize+2)

// watchTable holds the watches of one leader. See wire.WatchKind for their conditions.
type watchTable struct {
	sessions  map[uint64]*watchSession
	ranges    *interval.SearchTree[*watchedRange, string] // Invariant: each has a waiting watch.
	offers    btree.Map[string, *watch]                   // The entries that have just fired a watch.
	byteCount int                                         // Of the watches in all sessions.
	// addedCount is the number of watches so far.
	addedCount uint64
	// dueChecks holds the ranges with a nextDueCheckAt, earliest first. A timer cannot be cancelled, so it
	// refers to no range, which it would keep in memory.
	dueChecks  *btree.BTreeG[*watchedRange]
	dueTimerAt time.Duration // The time of the earliest pending timer, or 0.

	digestChecks digestCheckQueue
}

func newWatchTable() watchTable {
	return watchTable{
		sessions: map[uint64]*watchSession{}, ranges: interval.NewSearchTree[*watchedRange](strings.Compare),
		dueChecks: btree.NewBTreeG(isDueCheckEarlier),
	}
}

// watchedRange holds the waiting watches of the range [start, end).
type watchedRange struct {
	start, end      string
	waiting         [wire.WatchKind_WATCH_DUE_ENTRY + 1]list.List // Of *watch, per kind and oldest first.
	waitingCount    int
	isOfferDeferred bool
	scannedOrder    uint64        // A search for entries that began after the watches up to this order has ended.
	repeatedKey     string        // That of the latest offer that repeatOffer has passed on.
	nextDueCheckAt  time.Duration // 0 unless the range is in watchTable.dueChecks.
}

// watch stays in its session while it waits, and then while its offer lasts.
type watch struct {
	id          uint64
	order       uint64 // Lower for an older watch of the same leader.
	kind        wire.WatchKind
	afterTS     keyspace.Timestamp
	lockDigest  uint64 // 0 unless its check is pending.
	clockOrigin time.Duration
	session     *watchSession
	watched     *watchedRange
	element     *list.Element // In watched.waiting. Nil once the watch has fired.
	offeredKey  string
	// isRepeatable means that another entry had an offer too, so the worker of this one may take that entry.
	isRepeatable bool

	isChangeScanComplete, isConfirming bool
}

func checkWatches(added []*wire.Watch) *wire.Error {
	for _, w := range added {
		switch start, end := w.Range.GetStart(), w.Range.GetEnd(); {
		case max(len(start), len(end)) > keyspace.MaxKeySize+1:
			return rpc.Errorf(wire.ErrorCode_TOO_LARGE, "a bound of watch %d has more than %d bytes", w.Id, keyspace.MaxKeySize+1)
		case len(end) > 0 && bytes.Compare(start, end) >= 0, w.Kind < 0, w.Kind > wire.WatchKind_WATCH_DUE_ENTRY,
			w.Kind == wire.WatchKind_WATCH_DUE_ENTRY && !bytes.Equal(end, keyspace.PrefixEnd(start)):
			return rpc.Errorf(wire.ErrorCode_INVALID_REQUEST, "watch %d of kind %v cannot have the range [%q, %q)", w.Id, w.Kind, start, end)
		}
	}
	return nil
}

func (l *leader) addWatch(session *watchSession, added *wire.Watch) {
	l.removeWatch(session.watches[added.Id])
	if l.watches.byteCount >= maxWatchBytes || !l.hasWatchMemory() {
		l.counters.Overloads++
		session.events.RefusedIds = append(session.events.RefusedIds, added.Id)
		return
	}
	watched := l.watches.findOrAddRange(string(added.Range.GetStart()), cmp.Or(string(added.Range.GetEnd()), unboundedEnd))
	l.watches.addedCount++
	w := &watch{id: added.Id, order: l.watches.addedCount, kind: added.Kind, afterTS: added.AfterTs, clockOrigin: time.Duration(added.ClockOrigin), session: session, watched: watched}
	w.element, session.watches[w.id] = watched.waiting[w.kind].PushBack(w), w
	watched.waitingCount++
	l.watches.byteCount += w.getSize()
	l.chargeWatchMemory(w.getSize())
	if w.kind != wire.WatchKind_WATCH_CHANGE {
		l.deferOffers(watched)
		return
	}
	l.fireIfChanged(w, added.Range.GetStart())
	if w.element != nil && added.LockDigest != 0 {
		w.lockDigest = added.LockDigest
		l.watches.digestChecks.pending.Set(w.order, w)
		l.checkLockDigests()
	}
}

func (l *leader) hasWatchMemory() bool {
	budgets := l.config.Budgets
	return 2*budgets.limit-budgets.freeWatchBytes.Load() < heaplimit.ScaleLimit(2*budgets.limit)
}

// chargeWatchMemory adds delta bytes, which may be negative, to the watches and sessions of the node.
func (l *leader) chargeWatchMemory(delta int) { l.config.Budgets.freeWatchBytes.Add(-int64(delta)) }

// refundWatchMemory returns the memory of all watches and sessions at the end of the term.
func (l *leader) refundWatchMemory() {
	l.chargeWatchMemory(-l.watches.byteCount - len(l.watches.sessions)*sessionOverhead)
}

func (w *watch) getSize() int { return watchOverhead + len(w.watched.start) + len(w.watched.end) }

func (t *watchTable) findOrAddRange(start, end string) *watchedRange {
	watched, exists := t.ranges.Find(start, end)
	if !exists {
		watched = &watchedRange{start: start, end: end}
		_ = t.ranges.Insert(start, end, watched) // Fails only for an empty range, which checkWatches refuses.
	}
	return watched
}

// fireIfChanged fires w unless no applied commit above its timestamp has written in its range from
// start onward. Below the safe point, a deletion may have left no trace. Neither has a write that a recovery has lost.
func (l *leader) fireIfChanged(w *watch, start []byte) {
	if w.afterTS >= max(l.state.Watermarks().SafePoint, l.seal.MinStartTs) {
		key, pause := l.store.FindChange(start, []byte(w.watched.end), w.afterTS)
		if pause.IsPaused() {
			l.resumeSearchAfterPause(w.watched, pause, func() {
				if l.isCurrent() && w.element != nil {
					l.fireIfChanged(w, pause.GetResume(start))
				}
			})
		} else {
			w.isChangeScanComplete = true
		}
		if key == nil {
			return
		}
	}
	l.fireWatch(w)
	l.removeWatch(w)
}

// resumeSearchAfterPause calls done once a paused search of watched can continue. The search may outlast its watches, and
// has copies of the bounds, so it has its own charge.
func (l *leader) resumeSearchAfterPause(watched *watchedRange, pause mvcc.Pause, done func()) {
	size := watchOverhead + 2*(len(watched.start)+len(watched.end))
	l.chargeWatchMemory(size)
	l.runRequestAfterPause(pause, nil, func() {
		l.chargeWatchMemory(-size)
		done()
	})
}

func (l *leader) fireWatch(w *watch) {
	l.watches.stopWaiting(w)
	if !w.session.hasEvents() {
		l.deferEvents(w.session)
	}
	w.session.events.FiredIds = append(w.session.events.FiredIds, w.id)
}

func (t *watchTable) stopWaiting(w *watch) {
	w.watched.waiting[w.kind].Remove(w.element)
	w.element = nil
	t.digestChecks.pending.Delete(w.order)
	if w.watched.waitingCount--; w.watched.waitingCount == 0 {
		_ = t.ranges.Delete(w.watched.start, w.watched.end) // Fails only as Insert does.
		t.cancelDueCheck(w.watched)
	}
}

// removeWatch ends w, which may be nil, and passes on the entry that it was offered.
func (l *leader) removeWatch(w *watch) {
	if w == nil {
		return
	}
	delete(w.session.watches, w.id)
	l.watches.byteCount -= w.getSize()
	l.chargeWatchMemory(-w.getSize())
	if w.element != nil {
		l.watches.stopWaiting(w)
	} else if w.offeredKey != "" {
		l.watches.offers.Delete(w.offeredKey)
		l.notifyWatches(w.offeredKey, 0)
	}
}

// notifyDecision reports the outcome of txn to the watches of its keys. commitTS is 0 after an abort.
// A commit that no read can have seen yet fires them all, because its prewrite may have preceded a watch
// and allowed a timestamp below that watch's.
func (l *leader) notifyDecision(txn *preparedTxn, commitTS keyspace.Timestamp) {
	if l.watches.byteCount == 0 {
		return
	}
	if commitTS != 0 && txn.Release() == nil {
		commitTS = math.MaxUint64
	}
	for _, mutation := range txn.Prewrite.Mutations {
		key := keyspace.AliasKey(mutation.Key)
		if commitTS != 0 && mutation.Operation == wire.Operation_DELETE {
			l.removeWatch(l.watches.getOffer(key))
		}
		l.notifyWatches(key, commitTS)
	}
}

// notifyWatches reports that key may have become free, and was written at commitTS unless that is 0.
func (l *leader) notifyWatches(key string, commitTS keyspace.Timestamp) {
	if l.watches.byteCount == 0 {
		return
	}
	for watched := range l.watches.iterateRanges(key) {
		l.deferOffers(watched)
		for w := range watched.iterateWaiting(wire.WatchKind_WATCH_CHANGE) {
			if commitTS > w.afterTS {
				l.fireWatch(w)
				l.removeWatch(w)
			}
		}
	}
}

// iterateRanges yields the ranges that contain key. The consumer may remove any watch.
func (t *watchTable) iterateRanges(key string) iter.Seq[*watchedRange] {
	return func(yield func(*watchedRange) bool) {
		ranges, _ := t.ranges.AllIntersections(key, key)
		for _, watched := range ranges {
			if key != watched.end && !yield(watched) { // The tree's intervals are closed.
				return
			}
		}
	}
}

// iterateWaiting yields the watches of kind, oldest first. The consumer may remove the current one.
func (r *watchedRange) iterateWaiting(kind wire.WatchKind) iter.Seq[*watch] {
	return func(yield func(*watch) bool) {
		for element := r.waiting[kind].Front(); element != nil; {
			current := element.Value.(*watch)
			if element = element.Next(); !yield(current) {
				return
			}
		}
	}
}
