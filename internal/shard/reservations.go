package shard

import (
	"slices"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

const (
	reservationTimeout  = rpc.ReservationTimeout
	maxReservationCount = 256 << 10
	maxEndedOwnerCount  = 1024
)

type reservation struct {
	key       string
	owner     uint64
	expiresAt time.Duration
}

// reservationTable keeps concurrent skip-locked scans from returning the same entries. It is
// advisory: a lost reservation costs a conflict.
type reservationTable struct {
	owners   map[string]uint64
	byExpiry []reservation // Includes released reservations until they expire.
	// endedOwners holds the latest transactions that have ended although a copy of their scan may still arrive.
	endedOwners []uint64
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
	if len(entries) == 0 || slices.Contains(table.endedOwners, owner) {
		return
	}
	if table.owners == nil {
		table.owners = map[string]uint64{}
	}
	for _, entry := range entries[:min(len(entries), maxReservationCount-len(table.byExpiry))] {
		key := string(entry.Key)
		table.owners[key] = owner
		table.byExpiry = append(table.byExpiry, reservation{key, owner, l.config.Loop.Now() + reservationTimeout})
		l.scheduleSweep()
	}
}

func (l *leader) handleReleaseReservations(r request, release *wire.ReleaseReservationsRequest) {
	if len(release.Keys) == 0 {
		l.endReservationOwner(release.StartTs)
	}
	for _, key := range release.Keys {
		l.releaseReservation(keyspace.AliasKey(key), release.StartTs)
	}
	r.Reply(new(wire.Response))
}

// endReservationOwner releases all reservations of owner, and prevents further ones.
func (l *leader) endReservationOwner(owner uint64) {
	table := &l.reservations
	table.endedOwners = append(table.endedOwners[max(0, len(table.endedOwners)+1-maxEndedOwnerCount):], owner)
	for _, reserved := range table.byExpiry {
		if reserved.owner == owner {
			l.releaseReservation(reserved.key, owner)
		}
	}
}

// releaseReservation ends a reservation that no lock has replaced.
func (l *leader) releaseReservation(key string, owner uint64) {
	if current, isReserved := l.reservations.owners[key]; isReserved && current == owner {
		delete(l.reservations.owners, key)
		l.watches.NotifyKey(key, 0)
	}
}

func (l *leader) expireReservations() {
	for t := &l.reservations; len(t.byExpiry) > 0 && t.byExpiry[0].expiresAt <= l.config.Loop.Now(); t.byExpiry = t.byExpiry[1:] {
		l.releaseReservation(t.byExpiry[0].key, t.byExpiry[0].owner)
	}
}
