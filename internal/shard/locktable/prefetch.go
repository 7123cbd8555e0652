package locktable

import (
	"hash/maphash"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/prefetch"
)

// These methods load memory into the processor's cache, and affect no result.

// PrefetchTxnBucket prepares GetTxn and PrefetchTxn.
func (t *Table[A]) PrefetchTxnBucket(startTS keyspace.Timestamp) {
	t.byStartTS.prefetchBucket(hashStartTS(startTS))
}

// PrefetchTxn loads the probable result of GetTxn.
func (t *Table[A]) PrefetchTxn(startTS keyspace.Timestamp) {
	t.byStartTS.prefetchElement(hashStartTS(startTS))
}

// PrefetchKeyBucket prepares GetLocks.
func (t *Table[A]) PrefetchKeyBucket(key []byte) { t.byKey.prefetchBucket(maphash.Bytes(keySeed, key)) }

// PrefetchRemoval prepares Remove.
func (t *Table[A]) PrefetchRemoval(txn *Txn[A]) { t.byKey.prefetchBucket(txn.inlineLock[0].node.hash) }

// PrefetchFreeTxns prepares count calls of Add.
func (t *Table[A]) PrefetchFreeTxns(count int) {
	for _, txn := range t.freeList[max(len(t.freeList)-count, 0):] {
		prefetch.Object(txn)
	}
}
