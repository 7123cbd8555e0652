package locktable

import (
	"time"
	"unsafe"

	"github.com/primakv/primakv/internal/decode"
	"github.com/primakv/primakv/internal/lockbudget"
	"github.com/primakv/primakv/internal/txnstate"
	"github.com/primakv/primakv/internal/wire"
)

// Open returns a table with the transactions of checkpoint, which count as created at now. The cluster has shardCount shards.
func Open[A any](checkpoint *wire.ShardState, store ValueStore, budget *Budget, shardCount int, now time.Duration) *Table[A] {
	t := &Table[A]{store: store, budget: budget, shardCount: shardCount}
	t.freeTxnLimit = int(min(budget.limit/freeMemoryDivisor/int64(shardCount)/int64(unsafe.Sizeof(Txn[A]{})), maxFreeTxnCount))
	t.unreportedLockBytes, t.txnCountByShare = map[lockbudget.Share]int{}, map[lockbudget.Share]int{}
	for _, prewrite := range checkpoint.Prepared {
		t.Add(prewrite, txnstate.NewPreparedRecord(prewrite), now)
	}
	t.SetIdleTimes(checkpoint.IdleTimes)
	for _, stored := range checkpoint.StoredValues {
		t.restoreStoredValues(stored)
	}
	t.reportSmallUsage()
	return t
}

// Close returns the memory of all transactions to the budget.
func (t *Table[A]) Close() {
	for _, txn := range t.txns {
		t.refundTxn(txn)
	}
	t.reportSmallUsage()
}

// StoreValues adds the values that no checkpoint has captured to the store's next one.
func (t *Table[A]) StoreValues() {
	for _, txn := range t.txns {
		if values := txn.values; values != nil && !values.isCheckpointed {
			values.isCheckpointed = true
			for _, index := range values.indexes {
				t.store.PutLockValue(txn.Prewrite.StartTs, index, txn.Prewrite.Mutations[index].Value)
			}
		}
	}
}

// BeginCheckpoint adds the prepared transactions to state, and their new values to the store's next checkpoint.
func (t *Table[A]) BeginCheckpoint(state *wire.ShardState) {
	t.StoreValues()
	state.IdleTimes = t.listIdleTimes()
	for _, txn := range t.txns {
		prewrite, values := &txn.Prewrite.PrewriteRequest, txn.values
		if values == nil {
			state.Prepared = append(state.Prepared, prewrite)
			continue
		}
		var withoutValues decode.Prewrite
		withoutValues.CopyFrom(prewrite, values.indexes...)
		state.Prepared = append(state.Prepared, &withoutValues.PrewriteRequest)
		state.StoredValues = append(state.StoredValues, &wire.StoredValues{StartTs: prewrite.StartTs, MutationIndexes: values.indexes, Size: uint64(values.size)})
	}
}

// EndCheckpoint removes from memory the values that the checkpoint has stored.
func (t *Table[A]) EndCheckpoint() {
	for oldest := t.residentValues.txns.Front(); oldest != nil; oldest = t.residentValues.txns.Front() {
		txn := oldest.Value.(*Txn[A])
		if !txn.values.isCheckpointed {
			return
		}
		for _, index := range txn.values.indexes {
			txn.Prewrite.Mutations[index].Value = nil
		}
		t.removeResidentValues(txn)
		txn.reservation.MarkStored(txn.values.size)
	}
}

// restoreStoredValues completes a transaction that Open has restored without the values of stored.
func (t *Table[A]) restoreStoredValues(stored *wire.StoredValues) {
	txn := t.GetTxn(stored.StartTs)
	t.refundTxn(txn)
	txn.values = &lockValues{indexes: stored.MutationIndexes, size: int(stored.Size), isCheckpointed: true}
	t.chargeTxn(txn)
	txn.reservation.MarkStored(txn.values.size)
}

// SetIdleTimes sets Txn.IdleMs of those transactions in idleTimes that exist.
func (t *Table[A]) SetIdleTimes(idleTimes []*wire.LockIdleTime) {
	for _, idleTime := range idleTimes {
		if txn := t.GetTxn(idleTime.StartTs); txn != nil {
			txn.IdleMs = idleTime.IdleMs
		}
	}
}

func (t *Table[A]) listIdleTimes() (idleTimes []*wire.LockIdleTime) {
	for _, txn := range t.txns {
		if txn.IdleMs > 0 {
			idleTimes = append(idleTimes, &wire.LockIdleTime{StartTs: txn.Prewrite.StartTs, IdleMs: txn.IdleMs})
		}
	}
	return idleTimes
}
