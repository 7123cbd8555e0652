package coordinator

import (
	"bytes"
	"time"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

// Lock is a key that a prepared transaction holds.
type Lock struct {
	Key []byte
	Txn TxnID
	Age time.Duration
}

// LockScan iterates over the locks of all shards, one shard after the other. A caller may drop it
// at any time, and must after an error.
type LockScan struct {
	coordinator *Coordinator
	// shard and minStartTS locate the next page.
	shard      keyspace.GroupID
	minStartTS keyspace.Timestamp
	page       []*wire.TxnLocks
	keyIndex   int // In page[0].
}

// NewLockScan prepares a listing of all locks.
func (c *Coordinator) NewLockScan() *LockScan { return &LockScan{coordinator: c, shard: 1} }

// Next returns a copy of the next lock.
func (s *LockScan) Next() (Lock, Progress) {
	for ; len(s.page) > 0; s.page, s.keyIndex = s.page[1:], 0 {
		if txn := s.page[0]; s.keyIndex < len(txn.Keys) {
			key, id := txn.Keys[s.keyIndex], TxnID{StartTS: txn.StartTs, Primary: bytes.Clone(txn.Primary)}
			s.keyIndex++
			return Lock{Key: bytes.Clone(key), Txn: id, Age: time.Duration(txn.AgeMs) * time.Millisecond}, HasItem
		}
	}
	if s.coordinator.isUnknownShard(s.shard) {
		return Lock{}, Exhausted
	}
	return Lock{}, NeedsFetch
}

// Fetch reads the next page.
func (s *LockScan) Fetch(done func(error)) {
	shard, body := s.shard, &wire.ListLocksRequest{MinStartTs: s.minStartTS}
	s.coordinator.loop.Post(func() {
		s.coordinator.call(&wire.Request{Group: shard, Body: &wire.Request_ListLocks{ListLocks: body}}, func(response *wire.Response) {
			if s.page = response.GetLocks().GetTransactions(); response.GetLocks().GetMore() && len(s.page) > 0 {
				s.minStartTS = s.page[len(s.page)-1].StartTs + 1
			} else {
				s.shard, s.minStartTS = shard+1, 0
			}
			done(convertError(shard, response.Error))
		})
	})
}
