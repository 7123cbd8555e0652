package shard

import (
	"iter"

	"github.com/primakv/primakv/internal/shard/locktable"
	"github.com/primakv/primakv/internal/wire"
)

// handleListLocks answers a request with keys or ranges at once. Its answer is advisory, so it needs no confirmation of leadership.
func (l *leader) handleListLocks(r request, list *wire.ListLocksRequest) {
	if len(list.Keys)+len(list.ReadKeys)+len(list.ReadRanges) == 0 {
		l.handleQuery(r)
		return
	}
	var oldest *preparedTxn
	for held := range l.iterateListedLocks(list) {
		isBlocking := held.Txn.Release() == nil && held.Txn.Prewrite.StartTs < list.WriterStartTs
		isBlocking = isBlocking && (!list.IsSnapshotRead || held.Txn.MayCommitBy(list.WriterStartTs))
		if isBlocking && (oldest == nil || held.Txn.CreatedAt < oldest.CreatedAt) {
			oldest = held.Txn
		}
	}
	response := new(wire.ListLocksResponse)
	if oldest != nil {
		age := l.config.Loop.Now() - oldest.CreatedAt
		response.Transactions = []*wire.TxnLocks{{StartTs: oldest.Prewrite.StartTs, Primary: oldest.Prewrite.Primary, AgeMs: uint64(age.Milliseconds())}}
	}
	r.Reply(&wire.Response{Body: &wire.Response_Locks{Locks: response}})
}

// iterateListedLocks yields the locks that can delay the writes and reads of list.
func (l *leader) iterateListedLocks(list *wire.ListLocksRequest) iter.Seq[*lock] {
	return func(yield func(*lock) bool) {
		for _, key := range list.Keys {
			if held := l.locks.GetLocks(key); held != nil && !locktable.IsAdd(held.Mutation) && !yield(held) {
				return
			}
		}
		for _, key := range list.ReadKeys {
			for held := l.locks.GetLocks(key); held != nil; held = held.Next() {
				if !yield(held) {
					return
				}
			}
		}
		lockCount := 0
		for _, keyRange := range list.ReadRanges {
			for held := range l.locks.IterateRange(keyRange.GetStart(), keyRange.GetEnd()) {
				if lockCount++; lockCount > maxScanEntryCount || !yield(held) {
					return
				}
			}
		}
	}
}
