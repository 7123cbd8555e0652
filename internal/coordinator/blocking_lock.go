package coordinator

import (
	"time"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

// FindBlockingLock passes to done the oldest lock for which a write of keys by the transaction startTS would wait, or nil.
// The lock has no Key. keys belong to shard and must not change. A caller may stop waiting for done.
func (c *Coordinator) FindBlockingLock(shard keyspace.GroupID, startTS keyspace.Timestamp, keys [][]byte, done func(*Lock, error)) {
	body := &wire.Request_ListLocks{ListLocks: &wire.ListLocksRequest{Keys: keys, WriterStartTs: startTS}}
	c.loop.Post(func() {
		c.call(&wire.Request{Group: shard, Body: body}, func(response *wire.Response) {
			var lock *Lock
			if holders := response.GetLocks().GetTransactions(); len(holders) > 0 {
				lock = &Lock{Txn: c.newTxnID(holders[0].StartTs, holders[0].Primary), Age: time.Duration(holders[0].AgeMs) * time.Millisecond}
			}
			done(lock, convertError(shard, response.Error))
		})
	})
}
