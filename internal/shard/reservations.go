package shard

import (
	"maps"
	"math"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/shard/watch"
	"github.com/primakv/primakv/internal/wire"
)

const (
	// reservationTimeout is how long a skip-locked scan hides an entry that it does not then lock, unless its owner renews it.
	reservationTimeout  = watch.OfferTimeout
	maxReservationCount = 256 << 10
)

type reservation struct {
	key       string
	owner     uint64
	expiresAt time.Duration
}

// reservationTable keeps concurrent skip-locked scans from returning the same entries. It is
// advisory: a lost reservation costs a conflict.
type reservationTable struct {
	owners      map[string]uint64
	byExpiry    []reservation            // Includes released reservations until they expire.
	renewedAt   map[uint64]time.Duration // By owner.
	nextResetAt time.Duration            // Of leader.skipScanner and renewedAt.
}

// isTaken reports whether a skip-locked scan of owner at ts must skip key. The sweeper
// resolves the expired locks that it skips.
func (l *leader) isTaken(key []byte, ts keyspace.Timestamp, owner uint64) bool {
	if l.reservations.isReservedByOther(key, owner) {
		return true
	}
	for held := l.locks.GetLocks(key); held != nil; held = held.Next() {
		if held.Txn.Release().GetState() != wire.TxnState_ABORTED {
			return true
		}
	}
	return l.intents.coversKeys(ts, key)
}

// findHolder implements skipscan.FindHolder.
func (l *leader) findHolder(key []byte) (owner uint64, isHeld bool) {
	return l.reservations.owners[string(key)], l.isTaken(key, 0, 0) && l.findAbortingLock(key, math.MaxInt64) == nil
}

// freeKeys follows the proposal of an abort of mutations, and each outcome that may free one of their entries.
func (l *leader) freeKeys(mutations []*wire.Mutation, isCommitted bool) {
	for _, mutation := range mutations {
		if !isCommitted || mutation.Operation != wire.Operation_DELETE {
			l.skipScanner.FreeKey(mutation.Key)
		}
	}
}

// findAbortingLock returns a lock on key for which a skip-locked scan that arrived at arrivedAt must wait, or nil.
// A coordinator reports a failed commit once it has sent the abort, and the rerun must not skip the entries of that
// attempt. The scan cannot ignore the lock, because a change of leader can discard the abort.
func (l *leader) findAbortingLock(key []byte, arrivedAt time.Duration) *lock {
	for held := l.locks.GetLocks(key); held != nil; held = held.Next() {
		_, hasEarlyAbort := l.deciding[held.Txn.Prewrite.StartTs] // It arrived before the prewrite was applied.
		if held.Txn.Release() == nil && (hasEarlyAbort || held.Txn.Leader.isAborting && held.Txn.Leader.abortProposedAt <= arrivedAt) {
			return held
		}
	}
	return nil
}

// isFreeReleasedPut reports whether held is a committed put that a skip-locked scan of owner at ts may return.
func (l *leader) isFreeReleasedPut(held *lock, ts keyspace.Timestamp, owner uint64) bool {
	key := held.Mutation.Key
	return held.IsReleasedPut() && held.Txn.MayCommitBy(ts) && !l.reservations.isReservedByOther(key, owner) && !l.intents.coversKeys(ts, key)
}

func (t *reservationTable) isReservedByOther(key []byte, owner uint64) bool {
	current, isReserved := t.owners[string(key)]
	return isReserved && current != owner
}

func (l *leader) reserveEntries(entries []*wire.KeyValue, owner uint64) {
	table := &l.reservations
	if table.owners == nil {
		table.owners, table.renewedAt = map[string]uint64{}, map[uint64]time.Duration{}
	}
	for _, entry := range entries[:min(len(entries), maxReservationCount-len(table.byExpiry))] {
		key := string(entry.Key)
		table.owners[key] = owner
		table.byExpiry = append(table.byExpiry, reservation{key, owner, l.config.Loop.Now() + reservationTimeout})
		l.scheduleSweep()
	}
}

func (l *leader) handleReleaseReservations(r request, release *wire.ReleaseReservationsRequest) {
	for _, key := range release.Keys {
		l.releaseReservation(keyspace.AliasKey(key), release.StartTs)
	}
	r.Reply(new(wire.Response))
}

// endReservations follows the locking of mutations, or their commit in one phase, which frees the entries that remain.
func (l *leader) endReservations(mutations []*wire.Mutation, isCommitted bool) {
	for _, mutation := range mutations {
		if key := keyspace.AliasKey(mutation.Key); isCommitted && mutation.Operation != wire.Operation_DELETE {
			l.releaseReservation(key, l.reservations.owners[key])
		} else {
			delete(l.reservations.owners, key)
		}
	}
}

// releaseReservation ends a reservation that no lock has replaced.
func (l *leader) releaseReservation(key string, owner uint64) {
	if current, isReserved := l.reservations.owners[key]; isReserved && current == owner {
		delete(l.reservations.owners, key)
		l.skipScanner.FreeKey([]byte(key))
		l.watches.NotifyKey(key, 0)
	}
}

// renewReservations gives another reservationTimeout to the reservations of owners that would expire within one.
func (l *leader) renewReservations(owners []uint64) {
	if t := &l.reservations; len(t.byExpiry) > 0 {
		for _, owner := range owners[:min(len(owners), maxReservationCount-len(t.renewedAt))] {
			t.renewedAt[owner] = l.config.Loop.Now()
		}
	}
}

func (l *leader) expireReservations() {
	t, now := &l.reservations, l.config.Loop.Now()
	if now >= t.nextResetAt {
		t.nextResetAt = now + reservationTimeout
		l.skipScanner.Reset()
		maps.DeleteFunc(t.renewedAt, func(_ uint64, renewedAt time.Duration) bool { return now-renewedAt >= reservationTimeout })
	}
	for len(t.byExpiry) > 0 && t.byExpiry[0].expiresAt <= now {
		expired := t.byExpiry[0]
		t.byExpiry = t.byExpiry[1:]
		if renewedAt, exists := t.renewedAt[expired.owner]; exists && now-renewedAt < reservationTimeout && t.owners[expired.key] == expired.owner {
			t.byExpiry = append(t.byExpiry, reservation{expired.key, expired.owner, now + reservationTimeout})
		} else {
			l.releaseReservation(expired.key, expired.owner)
		}
	}
}
