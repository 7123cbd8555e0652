package shard

import (
	"iter"
	"time"

	"github.com/primakv/primakv/internal/wire"
)

// A transaction is acknowledged before its secondaries know the outcome, so a lock can hide an entry that is free: a
// committed put, or what an aborted transaction has locked. An empty page of a skip-locked scan therefore waits until
// each lock is decided, or is known to have been undecided after the scan's snapshot. A page with entries waits
// likewise, but only for the inserts that precede its last entry, which keeps the order of a queue. See journal/empty-scans.md.

// finalizeTimeout is the age at which such a lock costs a query of its primary. Most get their Finalize earlier.
const finalizeTimeout = 25 * time.Millisecond

// mayBeDecidedElsewhere reports whether the outcome of txn may have been acknowledged before the transaction of scan began.
//
// Both exceptions rest on lease.maxTS: once it has reached scan.ts, the oracle has issued that timestamp. A later
// prewrite, or a later answer that txn is undecided, shows that the two transactions are concurrent.
func (l *leader) mayBeDecidedElsewhere(txn *preparedTxn, scan scanQuery) bool {
	isConcurrent := scan.Ts != 0 && (!txn.MayCommitBy(scan.Ts) || txn.Leader.undecidedTS >= scan.Ts)
	return txn.Release() == nil && !isConcurrent && !l.state.HoldsPrimary(txn.ID())
}

// isUnappliedAdd reports whether held is an add that the snapshot of scan includes. Unlike a put, it has no value before it is applied.
func isUnappliedAdd(held *lock, scan scanQuery) bool {
	return held.Mutation.Operation == wire.Operation_ADD && held.Txn.Release() != nil && held.Txn.MayCommitBy(scan.ts)
}

// findOutcomeBlocker follows a skip-locked scan from which locks may have hidden an entry. It
// returns the lock to pass to waitForOutcome, or nil if the page is valid. hasUnresolvedLock is that
// of wire.ScanResponse.
func (l *leader) findOutcomeBlocker(scan scanQuery, locks iter.Seq[*lock]) (blocker *lock, hasUnresolvedLock bool) {
	for held := range locks {
		switch txn, isUnapplied := held.Txn, isUnappliedAdd(held, scan); {
		case !isUnapplied && !l.mayBeDecidedElsewhere(txn, scan):
		case isUnapplied, scan.Ts == 0:
			return held, false
		case l.isPrimaryUnavailable(txn):
			return nil, true
		default:
			txn.Leader.timer.ScheduleQuery(txn.CreatedAt + finalizeTimeout)
			// The youngest is usually the last to be decided, so the scan does not start again for each lock.
			if blocker == nil || txn.CreatedAt > blocker.Txn.CreatedAt {
				blocker = held
			}
		}
	}
	return blocker, false
}

// waitForOutcome parks r until the leader knows more of blocker, or declines an early scan.
func (l *leader) waitForOutcome(r request, scan scanQuery, blocker *lock) {
	if scan.Ts == 0 { // Without a fixed timestamp, a waiting scan could starve.
		r.Reply(new(wire.Response))
		return
	}
	blocker.Txn.Leader.hasWaitingScan = true
	l.waitForLock(r, blocker)
}

// findInsertBlocker is findOutcomeBlocker for the range that a scan has passed before an entry. It
// ignores deletions and updates: a worker takes an entry by such a write, and other workers must
// not wait for it.
func (l *leader) findInsertBlocker(scan scanQuery, passed *wire.KeyRange) *lock {
	blocker, _ := l.findOutcomeBlocker(scan, l.locks.IterateInserts(passed.GetStart(), passed.GetEnd(), l.store.IsCachedAsLive))
	return blocker
}

func (l *leader) isPrimaryUnavailable(txn *preparedTxn) bool {
	return txn.Leader.timer.IsUnansweredFor(l.resolver.StatusInterval(), l.config.Loop.Now())
}

// wakeWaitingScans follows a change of what the leader knows of the primary of txn.
func (l *leader) wakeWaitingScans(txn *preparedTxn) {
	if txn.Leader.hasWaitingScan {
		txn.Leader.hasWaitingScan = false
		l.wakeWaiters(txn)
	}
}

// isUndecided reports whether response is that of a primary without an outcome.
func isUndecided(response *wire.Response) bool {
	state := response.GetStatus().GetState()
	return response.Error == nil && (state == wire.TxnState_NONE || state == wire.TxnState_PREPARED)
}
