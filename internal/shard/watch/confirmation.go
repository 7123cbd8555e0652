package watch

import (
	"cmp"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/wire"
)

// The delay between two checks of the watches that cannot be confirmed yet doubles in this range.
const (
	minConfirmationDelay = 5 * time.Millisecond
	maxConfirmationDelay = 250 * time.Millisecond
)

// startConfirmation serves wire.WatchRequest.IdsToConfirm.
func (t *Table) startConfirmation(session *watchSession, ids []uint64) {
	var watches []*watch
	for _, id := range ids {
		if w := session.watches[id]; w != nil && !w.isConfirming {
			w.isConfirming, w.awaitedSearch, watches = true, 0, append(watches, w)
		}
	}
	if requestedAt := t.loop.Now(); len(watches) > 0 {
		t.source.ConfirmLeadership(func() { t.confirmWatches(watches, requestedAt, minConfirmationDelay) })
	}
}

// confirmWatches confirms those of watches that no commit from before requestedAt can still fire, and
// checks the others again after delay, unless they have fired or ended.
func (t *Table) confirmWatches(watches []*watch, requestedAt, delay time.Duration) {
	t.fireForOfferedEntries(watches)
	watches = slices.DeleteFunc(watches, func(w *watch) bool {
		if w.element == nil {
			return true
		}
		if t.source.QueryLockHolders(w.watched.start, w.watched.end, requestedAt) || !t.checkSearches(w) {
			return false
		}
		if !w.session.hasEvents() {
			t.deferEvents(w.session)
		}
		w.isConfirming, w.session.events.ConfirmedIds = false, append(w.session.events.ConfirmedIds, w.id)
		return true
	})
	if len(watches) > 0 {
		t.loop.After(delay, func() {
			if !t.isClosed {
				t.confirmWatches(watches, requestedAt, min(2*delay, maxConfirmationDelay))
			}
		})
	}
}

// fireForOfferedEntries fires those of watches whose condition holds for an entry that is offered to another
// watch. That one may have belonged to an earlier call of the same caller.
func (t *Table) fireForOfferedEntries(watches []*watch) {
	freeKeys := map[*watchedRange][]byte{}
	for _, w := range watches {
		if w.element == nil || w.kind == wire.WatchKind_WATCH_CHANGE {
			continue
		}
		key, isKnown := freeKeys[w.watched]
		if !isKnown {
			key = t.findFreeOfferedKey(w.watched)
			freeKeys[w.watched] = key
		}
		if key != nil && (w.kind == wire.WatchKind_WATCH_ENTRY || w.watched.decodeDueTime(key) <= w.getCallerTime(t.loop.Now())) {
			t.fireWatch(w)
			t.removeWatch(w)
		}
	}
}

// checkSearches reports whether the searches so far would have fired w, and otherwise makes sure that one is pending.
// The outcomes of the earlier locks must be applied, because each can start a search.
func (t *Table) checkSearches(w *watch) bool {
	if w.kind == wire.WatchKind_WATCH_CHANGE {
		return w.isChangeScanComplete && w.lockDigest == 0
	}
	// The poll that asks for the confirmation was sent after the timeout, so the caller's time has now passed that.
	if delay, isScheduled := w.getDueDelay(t.loop.Now()); isScheduled && delay <= 0 {
		t.cancelDueCheck(w.watched)
		t.deferOffers(w.watched)
		w.awaitedSearch = 0
	}
	// Later searches do not count, or a busy range would never be confirmed.
	w.awaitedSearch = cmp.Or(w.awaitedSearch, w.watched.requestedSearch)
	// The awaited search may have offered an entry to a watch that has ended since. Offers go to the oldest watch, so w is not passed forever.
	return w.watched.completedSearch >= max(w.awaitedSearch, w.watched.reofferSearch)
}
