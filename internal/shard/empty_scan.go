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
	return txn.Release() == nil && !isConcurrent && !l.state.HoldsKey(txn.Prewrite.Primary)
}

// isUnappliedAdd reports whether held is an add that the snapshot of scan includes. Unlike a put, it has no value before it is applied.
func isUnappliedAdd(held *lock, scan scanQuery) bool {
	return held.Mutation.Operation == wire.Operation_ADD && held.Txn.Release() != nil && held.Txn.MayCommitBy(scan.ts)
}

// waitForOutcomes follows a skip-locked scan from which locks may have hidden an entry. If isHandled, it has parked or answered r.
// hasUnresolvedLock is that of wire.ScanResponse.
func (l *leader) waitForOutcomes(r request, scan scanQuery, locks iter.Seq[*lock]) (isHandled, hasUnresolvedLock bool) {
	var youngest *lock // It is usually the last to be decided, so the scan does not start again for each lock.
	for held := range locks {
		switch txn, isUnapplied := held.Txn, isUnappliedAdd(held, scan); {
		case !isUnapplied && !l.mayBeDecidedElsewhere(txn, scan):
		case scan.Ts == 0: // Without a fixed timestamp, a waiting scan could starve.
			r.Reply(new(wire.Response))
			return true, false
		case isUnapplied:
			l.waitForLock(r, held)
			return true, false
		case l.isPrimaryUnavailable(txn):
			return false, true
		default:
			txn.Leader.timer.ScheduleQuery(txn.CreatedAt + finalizeTimeout)
			if youngest == nil || txn.CreatedAt > youngest.Txn.CreatedAt {
				youngest = held
			}
		}
	}
	if youngest != nil {
		youngest.Txn.Leader.hasWaitingScan = true
		l.waitForLock(r, youngest)
	}
	return youngest != nil, false
}

// iterateInsertLocks yields the locks of the puts and adds in passed, except the undecided ones on storedKeys. A worker may take an entry by
// such a write, and other workers must not wait for it.
func (l *leader) iterateInsertLocks(passed *wire.KeyRange, storedKeys map[string]bool) iter.Seq[*lock] {
	return func(yield func(*lock) bool) {
		for held := range l.locks.IterateRange(passed.GetStart(), passed.GetEnd()) {
			if held.Mutation.Operation != wire.Operation_DELETE && (held.Txn.Release() != nil || !storedKeys[string(held.Mutation.Key)]) && !yield(held) {
				return
			}
		}
	}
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
