package shard

import (
	"bytes"
	"iter"
	"time"
	"unsafe"

	"github.com/tidwall/btree"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/txnstate"
)

// preparedTxn is a record in state PREPARED.
type preparedTxn struct {
	prewrite   *wire.PrewriteRequest
	locks      []lock
	inlineLock [1]lock // Backs locks in the usual case of one key per shard.
	index      int     // Invariant: lockTable.txns[index] is this transaction.
	createdAt  time.Duration

	leaderTxnState
}

// leaderTxnState is what the leader knows of a prepared transaction beyond the replicated record.
// It is reset at the start of a term, and Apply never decides from it.
type leaderTxnState struct {
	// minCommitTS is a lower bound of the commit timestamp. Reads below it ignore the locks.
	minCommitTS keyspace.Timestamp
	expiresAt   time.Duration
	nextCheckAt time.Duration // When the sweeper next consults the primary.
	isResolving bool
	// release is the outcome, once known. Invariant: its Finalize is queued or proposed, so it
	// precedes in the log every command that is admitted later.
	release *wire.FinalizeRequest
	waiters []request
}

func (t *preparedTxn) getID() txnstate.ID {
	return txnstate.ID{StartTS: t.prewrite.StartTs, Primary: t.prewrite.Primary}
}

func (t *preparedTxn) getTTL() time.Duration {
	return time.Duration(t.prewrite.TtlMs) * time.Millisecond
}

// mayCommitBy reports whether the transaction's commit timestamp can be at most ts.
func (t *preparedTxn) mayCommitBy(ts keyspace.Timestamp) bool {
	if t.release != nil {
		return t.release.State == wire.TxnState_COMMITTED && t.release.CommitTs <= ts
	}
	return t.minCommitTS <= ts
}

// lock is one mutation of a prepared transaction. The locks of a key form a list. Invariant: a list
// with several locks holds only ADD mutations.
type lock struct {
	txn            *preparedTxn
	mutation       *wire.Mutation
	previous, next *lock
}

// excludes reports whether the lock is incompatible with a lock for mutation.
func (l *lock) excludes(mutation *wire.Mutation) bool {
	return l.mutation.Operation != wire.Operation_ADD || mutation.Operation != wire.Operation_ADD
}

// lockTable holds the prepared transactions and indexes their locks by key.
type lockTable struct {
	txns      []*preparedTxn // In a deterministic order, unlike byStartTS.
	byStartTS map[keyspace.Timestamp]*preparedTxn
	byKey     map[string]*lock
	// orderedKeys is nil until the first range query, so point workloads and followers skip it.
	orderedKeys *btree.Set[string]
	lockCount   int
	byteCount   int
}

func newLockTable() *lockTable {
	return &lockTable{byStartTS: map[keyspace.Timestamp]*preparedTxn{}, byKey: map[string]*lock{}}
}

// aliasKey returns an immutable key as a string without copying it.
func aliasKey(key []byte) string { return unsafe.String(unsafe.SliceData(key), len(key)) }

// add locks the keys of prewrite. No existing lock may exclude them.
func (t *lockTable) add(prewrite *wire.PrewriteRequest, now time.Duration) *preparedTxn {
	txn := &preparedTxn{prewrite: prewrite, index: len(t.txns), createdAt: now}
	if count := len(prewrite.Mutations); count <= len(txn.inlineLock) {
		txn.locks = txn.inlineLock[:count]
	} else {
		txn.locks = make([]lock, count)
	}
	for index, mutation := range prewrite.Mutations {
		key, added := aliasKey(mutation.Key), &txn.locks[index]
		*added = lock{txn: txn, mutation: mutation, next: t.byKey[key]}
		t.byKey[key] = added
		if added.next != nil {
			added.next.previous = added
		} else if t.orderedKeys != nil {
			t.orderedKeys.Insert(key)
		}
		t.byteCount += len(mutation.Key) + len(mutation.Value)
	}
	t.lockCount += len(txn.locks)
	t.txns = append(t.txns, txn)
	t.byStartTS[prewrite.StartTs] = txn
	return txn
}

func (t *lockTable) remove(txn *preparedTxn) {
	for index := range txn.locks {
		t.unlink(&txn.locks[index])
	}
	t.lockCount -= len(txn.locks)
	lastIndex := len(t.txns) - 1
	last := t.txns[lastIndex]
	t.txns[txn.index], last.index = last, txn.index
	t.txns[lastIndex] = nil
	t.txns = t.txns[:lastIndex]
	delete(t.byStartTS, txn.prewrite.StartTs)
}

func (t *lockTable) unlink(removed *lock) {
	key := aliasKey(removed.mutation.Key)
	t.byteCount -= len(key) + len(removed.mutation.Value)
	if removed.next != nil {
		removed.next.previous = removed.previous
	}
	switch {
	case removed.previous != nil:
		removed.previous.next = removed.next
	case removed.next != nil:
		t.byKey[aliasKey(removed.next.mutation.Key)] = removed.next
	default:
		delete(t.byKey, key)
		if t.orderedKeys != nil {
			t.orderedKeys.Delete(key)
		}
	}
}

// getLocks returns the head of key's list, or nil.
func (t *lockTable) getLocks(key []byte) *lock { return t.byKey[string(key)] }

// iterateRange yields the locks on [start, end). An empty end means no upper bound.
func (t *lockTable) iterateRange(start, end []byte) iter.Seq[*lock] {
	if t.orderedKeys == nil {
		t.orderedKeys = new(btree.Set[string])
		for key := range t.byKey {
			t.orderedKeys.Insert(key)
		}
	}
	return func(yield func(*lock) bool) {
		t.orderedKeys.Ascend(aliasKey(start), func(key string) bool {
			held := t.byKey[key]
			if len(end) > 0 && bytes.Compare(held.mutation.Key, end) >= 0 {
				return false
			}
			for ; held != nil; held = held.next {
				if !yield(held) {
					return false
				}
			}
			return true
		})
	}
}

// getOldestStartTS returns the lower of limit and the start timestamps of all transactions.
func (t *lockTable) getOldestStartTS(limit keyspace.Timestamp) keyspace.Timestamp {
	for _, txn := range t.txns {
		limit = min(limit, txn.prewrite.StartTs)
	}
	return limit
}
