package shard

import (
	"slices"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// The delay between two checks of the watches that cannot be confirmed yet doubles in this range.
const (
	minConfirmationDelay = 5 * time.Millisecond
	maxConfirmationDelay = 250 * time.Millisecond
)

// startConfirmation serves wire.WatchRequest.IdsToConfirm.
func (l *leader) startConfirmation(session *watchSession, ids []uint64) {
	var watches []*watch
	for _, id := range ids {
		if w := session.watches[id]; w != nil && !w.isConfirming {
			w.isConfirming, watches = true, append(watches, w)
		}
	}
	if requestedAt := l.config.Loop.Now(); len(watches) > 0 {
		l.config.Replica.ConfirmLeadership(func() { l.confirmWatches(watches, requestedAt, minConfirmationDelay) })
	}
}

// confirmWatches confirms those of watches that no commit from before requestedAt can still fire, and
// checks the others again after delay, unless they have fired or ended.
func (l *leader) confirmWatches(watches []*watch, requestedAt, delay time.Duration) {
	l.fireForOfferedEntries(watches)
	watches = slices.DeleteFunc(watches, func(w *watch) bool {
		if w.element == nil {
			return true
		}
		if !w.isFirstScanComplete() || l.queryLockHolders(w.watched, requestedAt) {
			return false
		}
		if !w.session.hasEvents() {
			l.deferEvents(w.session)
		}
		w.isConfirming, w.session.events.ConfirmedIds = false, append(w.session.events.ConfirmedIds, w.id)
		return true
	})
	if len(watches) > 0 {
		l.config.Loop.After(delay, func() {
			if l.isCurrent() {
				l.confirmWatches(watches, requestedAt, min(2*delay, maxConfirmationDelay))
			}
		})
	}
}

// fireForOfferedEntries fires those of watches whose condition holds for an entry that is offered to another
// watch. That one may have belonged to an earlier call of the same caller.
func (l *leader) fireForOfferedEntries(watches []*watch) {
	freeKeys := map[*watchedRange][]byte{}
	for _, w := range watches {
		if w.element == nil || w.kind == wire.WatchKind_WATCH_CHANGE {
			continue
		}
		key, isKnown := freeKeys[w.watched]
		if !isKnown {
			key = l.findFreeOfferedKey(w.watched)
			freeKeys[w.watched] = key
		}
		if key != nil && (w.kind == wire.WatchKind_WATCH_ENTRY || w.watched.decodeDueTime(key) <= w.getCallerTime(l.config.Loop.Now())) {
			l.fireWatch(w)
			l.removeWatch(w)
		}
	}
}

func (w *watch) isFirstScanComplete() bool {
	if w.kind == wire.WatchKind_WATCH_CHANGE {
		return w.isChangeScanComplete && w.lockDigest == 0
	}
	return w.order <= w.watched.scannedOrder
}

// queryLockHolders reports whether watched has a lock whose transaction may have committed on another shard
// by requestedAt. It asks the primaries of those transactions.
func (l *leader) queryLockHolders(watched *watchedRange, requestedAt time.Duration) (hasLock bool) {
	for held := range l.locks.IterateRange([]byte(watched.start), []byte(watched.end)) {
		if txn := held.Txn; txn.CreatedAt <= requestedAt && txn.Leader.undecidedAt <= requestedAt && !l.state.HoldsKey(txn.Prewrite.Primary) {
			if hasLock = true; !txn.Leader.isDeciding && !txn.Leader.isQueriedForWatch {
				l.queryPrimary(txn)
			}
		}
	}
	return hasLock
}

func (l *leader) queryPrimary(txn *preparedTxn) {
	id, sentAt := txn.ID(), l.config.Loop.Now()
	txn.Leader.isQueriedForWatch = true
	body := &wire.Request_GetStatus{GetStatus: &wire.GetStatusRequest{StartTs: id.StartTS, Primary: id.Primary}}
	l.config.Caller.Call(&wire.Request{Group: keyspace.LocateKey(id.Primary, l.config.ShardCount), Body: body}, outcomeTimeout, func(response *wire.Response) {
		if !l.isCurrent() || l.locks.GetTxn(id.StartTS) != txn {
			return
		}
		txn.Leader.isQueriedForWatch = false
		if state := response.GetStatus().GetState(); response.Error == nil && (state == wire.TxnState_NONE || state == wire.TxnState_PREPARED) {
			txn.Leader.undecidedAt = sentAt
		} else {
			l.completeResolution(txn, response)
		}
	})
}
