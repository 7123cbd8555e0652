package shard

import (
	"bytes"
	"hash/maphash"
	"iter"
	"math/bits"
	"time"
	"unsafe"

	"github.com/tidwall/btree"

	"github.com/primakv/primakv/internal/decode"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/lockbudget"
	"github.com/primakv/primakv/internal/txnstate"
	"github.com/primakv/primakv/internal/wire"
)

// maxFreeTxnCount bounds the memory that an idle shard keeps for reuse.
const maxFreeTxnCount = 256

// preparedTxn is a record in state PREPARED. Its memory, which includes its mutations and
// participants but not their keys and values, is reused after the Apply that decides it.
type preparedTxn struct {
	node       hashNode[preparedTxn] // The first field, as hashTable.prefetchElement expects.
	record     txnstate.Record
	prewrite   decode.Prewrite
	locks      []lock
	inlineLock [decode.InlineMutationCount]lock // Backs locks unless there are more.
	index      int                              // Invariant: lockTable.txns[index] is this transaction.
	createdAt  time.Duration
	idleMs     uint32 // Replicated. See wire.LockIdleTime.

	size        int                     // The result of measurePrewrite.
	reservation *lockbudget.Reservation // Nil unless the prewrite is large.
	values      *lockValues             // Nil unless it is large and has values that a checkpoint stores. See getMutationValue.

	leaderTxnState
}

// leaderTxnState is what the leader knows of a prepared transaction beyond the replicated record.
// It is reset at the start of a term, and Apply never decides from it.
type leaderTxnState struct {
	// minCommitTS is a lower bound of the commit timestamp. Reads below it ignore the locks.
	minCommitTS keyspace.Timestamp
	expiresAt   time.Duration
	nextCheckAt time.Duration // When the sweeper next consults the primary.
	statusDueAt time.Duration // The latest nextCheckAt that a heartbeat may set.
	isResolving bool
	isDeciding  bool // A Commit, Abort or Finalize is unapplied. Later ones join waiters.
	// abortProposedAt is valid if isAborting, which means that the unapplied decision is an Abort.
	isAborting      bool
	abortProposedAt time.Duration
	// The next idle time is due idleInterval after ttlStartedAt. hasIdleTime means that the last one in the log is not 0.
	ttlStartedAt, idleInterval time.Duration
	hasIdleTime                bool
	// isInherited means that an earlier leader applied the prewrite, so its bound may exceed minCommitTS.
	isInherited bool
	// checkedCommitTS is the commit timestamp of the last successful checkLocks.
	checkedCommitTS keyspace.Timestamp
	isCheckingLocks bool
	// undecidedAt is a time at which the primary had not decided. See queryLockHolders.
	undecidedAt       time.Duration
	isQueriedForWatch bool
	// release is the outcome, once known. Invariant: its Finalize is queued or proposed, so it
	// precedes in the log every command that is proposed later.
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
	node           hashNode[lock] // In lockTable.byKey if the lock is the first of its list.
	txn            *preparedTxn
	mutation       *wire.Mutation
	previous, next *lock
}

// excludes reports whether the lock is incompatible with a lock for mutation.
func (l *lock) excludes(mutation *wire.Mutation) bool {
	return l.mutation.Operation != wire.Operation_ADD || mutation.Operation != wire.Operation_ADD
}

func (l *lock) isReleasedPut() bool {
	return l.txn.release != nil && l.mutation.Operation == wire.Operation_PUT
}

// lockTable holds the prepared transactions and indexes their locks by key.
type lockTable struct {
	txns      []*preparedTxn
	byStartTS hashTable[preparedTxn]
	byKey     hashTable[lock]
	// orderedKeys is nil until the first range query, so point workloads and followers skip it.
	orderedKeys *btree.Set[string]
	// releasedPutKeys is the small subset that skip-locked scans need, and is nil until the first.
	releasedPutKeys *btree.Set[string]
	lockCount       int
	// holderCache is emptied by every change of txns, or of the release of one.
	holderCache lockHolderCache
	// removed holds the transactions that the current Apply has decided, and freeList the cleared ones.
	removed, freeList []*preparedTxn
}

// keySeed makes the hashes of keys unpredictable. It affects no result.
var keySeed = maphash.MakeSeed()

// hashStartTS gives consecutive transactions adjacent buckets, and distinct ones distinct hashes.
func hashStartTS(startTS keyspace.Timestamp) uint64 {
	return bits.RotateLeft64(startTS, -bits.TrailingZeros64(keyspace.TimestampStep))
}

// aliasKey returns an immutable key as a string without copying it.
func aliasKey(key []byte) string { return unsafe.String(unsafe.SliceData(key), len(key)) }

// getTxn returns the transaction that started at startTS, or nil.
func (t *lockTable) getTxn(startTS keyspace.Timestamp) *preparedTxn {
	return t.byStartTS.find(hashStartTS(startTS), func(*preparedTxn) bool { return true })
}

// getLocks returns the first lock of key's list, or nil.
func (t *lockTable) getLocks(key []byte) *lock { return t.findLocks(key, maphash.Bytes(keySeed, key)) }

func (t *lockTable) findLocks(key []byte, hash uint64) *lock {
	return t.byKey.find(hash, func(first *lock) bool { return bytes.Equal(first.mutation.Key, key) })
}

func (t *lockTable) recycleRemoved() {
	for _, txn := range t.removed[:min(len(t.removed), maxFreeTxnCount-len(t.freeList))] {
		*txn = preparedTxn{}
		t.freeList = append(t.freeList, txn)
	}
	clear(t.removed)
	t.removed = t.removed[:0]
}

// add locks the keys of txn.prewrite. No existing lock may exclude them.
func (t *lockTable) add(txn *preparedTxn) {
	mutations := txn.prewrite.Mutations
	if len(mutations) <= len(txn.inlineLock) {
		txn.locks = txn.inlineLock[:len(mutations)]
	} else {
		txn.locks = make([]lock, len(mutations))
	}
	for index, mutation := range mutations {
		added := &txn.locks[index]
		added.txn, added.mutation = txn, mutation
		t.link(added)
	}
	txn.index, txn.node.hash, txn.node.element = len(t.txns), hashStartTS(txn.prewrite.StartTs), txn
	t.txns, t.holderCache = append(t.txns, txn), lockHolderCache{}
	t.byStartTS.insert(&txn.node)
}

func (t *lockTable) link(added *lock) {
	key := added.mutation.Key
	t.lockCount++
	added.node.hash, added.node.element = maphash.Bytes(keySeed, key), added
	if added.next = t.findLocks(key, added.node.hash); added.next != nil {
		added.next.previous = added
		t.byKey.remove(&added.next.node)
	} else if t.orderedKeys != nil {
		t.orderedKeys.Insert(aliasKey(key))
	}
	t.byKey.insert(&added.node)
}

// release records the outcome of txn before its Finalize is applied.
func (t *lockTable) release(txn *preparedTxn, finalize *wire.FinalizeRequest) {
	txn.release, t.holderCache = finalize, lockHolderCache{}
	if t.releasedPutKeys != nil {
		t.indexReleasedPuts(txn)
	}
}

func (t *lockTable) indexReleasedPuts(txn *preparedTxn) {
	for index := range txn.locks {
		if held := &txn.locks[index]; held.isReleasedPut() {
			t.releasedPutKeys.Insert(aliasKey(held.mutation.Key))
		}
	}
}

func (t *lockTable) remove(txn *preparedTxn) {
	for index := range txn.locks {
		t.unlink(&txn.locks[index])
	}
	lastIndex := len(t.txns) - 1
	last := t.txns[lastIndex]
	t.txns[txn.index], last.index = last, txn.index
	t.txns[lastIndex] = nil
	t.txns, t.holderCache = t.txns[:lastIndex], lockHolderCache{}
	t.byStartTS.remove(&txn.node)
	t.removed = append(t.removed, txn)
}

func (t *lockTable) unlink(removed *lock) {
	key := removed.mutation.Key
	t.lockCount--
	if t.releasedPutKeys != nil && removed.isReleasedPut() {
		t.releasedPutKeys.Delete(aliasKey(key))
	}
	if removed.next != nil {
		removed.next.previous = removed.previous
	}
	if removed.previous != nil {
		removed.previous.next = removed.next
		return
	}
	t.byKey.remove(&removed.node)
	if removed.next != nil {
		t.byKey.insert(&removed.next.node)
	} else if t.orderedKeys != nil {
		t.orderedKeys.Delete(aliasKey(key))
	}
}

// iterateRange yields the locks on [start, end). An empty end means no upper bound.
func (t *lockTable) iterateRange(start, end []byte) iter.Seq[*lock] {
	if t.orderedKeys == nil {
		t.orderedKeys = new(btree.Set[string])
		for _, txn := range t.txns {
			for _, mutation := range txn.prewrite.Mutations {
				t.orderedKeys.Insert(aliasKey(mutation.Key))
			}
		}
	}
	return t.iterateKeys(t.orderedKeys, start, end)
}

// iterateReleasedPuts is iterateRange for the puts of released transactions.
func (t *lockTable) iterateReleasedPuts(start, end []byte) iter.Seq[*lock] {
	if t.releasedPutKeys == nil {
		t.releasedPutKeys = new(btree.Set[string])
		for _, txn := range t.txns {
			t.indexReleasedPuts(txn)
		}
	}
	return t.iterateKeys(t.releasedPutKeys, start, end)
}

func (t *lockTable) iterateKeys(keys *btree.Set[string], start, end []byte) iter.Seq[*lock] {
	return func(yield func(*lock) bool) {
		keys.Ascend(aliasKey(start), func(key string) bool {
			if len(end) > 0 && key >= aliasKey(end) {
				return false
			}
			for held := t.getLocks([]byte(key)); held != nil; held = held.next {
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
