package shard

import (
	"github.com/primakv/primakv/api/wire"
)

// handleListLocks answers a request with keys at once. Its answer is advisory, so it needs no confirmation of leadership.
func (l *leader) handleListLocks(r request, list *wire.ListLocksRequest) {
	if len(list.Keys) == 0 {
		l.handleQuery(r)
		return
	}
	var oldest *preparedTxn
	for _, key := range list.Keys {
		held := l.locks.getLocks(key)
		if held == nil || isAdd(held.mutation) || held.txn.release != nil || held.txn.prewrite.StartTs >= list.WriterStartTs {
			continue
		}
		if oldest == nil || held.txn.createdAt < oldest.createdAt {
			oldest = held.txn
		}
	}
	response := new(wire.ListLocksResponse)
	if oldest != nil {
		age := l.config.Loop.Now() - oldest.createdAt
		response.Transactions = []*wire.TxnLocks{{StartTs: oldest.prewrite.StartTs, Primary: oldest.prewrite.Primary, AgeMs: uint64(age.Milliseconds())}}
	}
	r.Reply(&wire.Response{Body: &wire.Response_Locks{Locks: response}})
}
