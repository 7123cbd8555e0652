package shard

import (
	"bytes"
	"container/list"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/decode"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/lockbudget"
	"github.com/primakv/primakv/internal/wire"
)

// A checkpoint moves the values of large prepared transactions from memory to the engine. A replica cannot refuse an
// entry, and locks can stay undecided for long, so nothing else would bound that memory.

const (
	// minStorableValueSize is the size, in bytes, from which a value exceeds the rest of its lock.
	minStorableValueSize = 256
	// maxContendedLockAge is the time after which locks get a checkpoint if prewrites wait for their memory.
	maxContendedLockAge = time.Second
)

// lockValues tracks the values of one large transaction that have at least minStorableValueSize bytes.
type lockValues struct {
	indexes []uint32 // Of their mutations, ascending.
	size    int
	// element is in residentValues.txns, until a checkpoint that has stored the values ends and sets them to nil.
	element        *list.Element
	isCheckpointed bool // Such a checkpoint has begun.
}

// residentValues holds the transactions of a shard whose lockValues are in memory.
type residentValues struct {
	txns list.List // Of *preparedTxn, oldest first.
	size int64
}

// copyPrewrite sets the prewrite of txn to source. Each value that can be stored has its own allocation.
func (s *Shard) copyPrewrite(txn *preparedTxn, source *wire.PrewriteRequest) {
	var indexes []uint32
	size := 0
	if measurePrewrite(source) >= lockbudget.MinLargeSize {
		for index, mutation := range source.Mutations {
			if len(mutation.Value) >= minStorableValueSize {
				indexes, size = append(indexes, uint32(index)), size+len(mutation.Value)
			}
		}
	}
	if txn.prewrite.CopyFrom(source, indexes...); size == 0 {
		return
	}
	for _, index := range indexes {
		txn.prewrite.Mutations[index].Value = bytes.Clone(source.Mutations[index].Value)
	}
	txn.values = &lockValues{indexes: indexes, size: size, element: s.residentValues.txns.PushBack(txn)}
	s.addResidentSize(size)
}

func (s *Shard) addResidentSize(delta int) {
	s.residentValues.size += int64(delta)
	s.config.Budgets.residentValueBytes.Add(int64(delta))
}

// removeResidentValues ends the accounting of the values of txn, if they are in memory.
func (s *Shard) removeResidentValues(txn *preparedTxn) {
	if values := txn.values; values != nil && values.element != nil {
		s.residentValues.txns.Remove(values.element)
		values.element = nil
		s.addResidentSize(-values.size)
	}
}

// getMutationValue returns the value of mutation, which belongs to txn. It may read the disk.
func (s *Shard) getMutationValue(txn *preparedTxn, mutation *wire.Mutation) []byte {
	if txn.values == nil || len(mutation.Value) > 0 {
		return mutation.Value
	}
	position, isStored := slices.BinarySearchFunc(txn.values.indexes, mutation.Key, func(index uint32, key []byte) int {
		return bytes.Compare(txn.prewrite.Mutations[index].Key, key)
	})
	if !isStored {
		return mutation.Value
	}
	return s.store.GetLockValue(txn.prewrite.StartTs, txn.values.indexes[position])
}

// getCommittedValues returns the lockValues that command may turn into versions, or nil.
func (s *Shard) getCommittedValues(command *wire.ShardCommand) *lockValues {
	if s.lockValuesCount == 0 || command.Commit == nil && command.Finalize.GetState() != wire.TxnState_COMMITTED {
		return nil
	}
	if txn := s.locks.getTxn(getDecisionID(command).StartTS); txn != nil {
		return txn.values
	}
	return nil
}

// getSize returns 0 for nil.
func (v *lockValues) getSize() int {
	if v == nil {
		return 0
	}
	return v.size
}

// MeasureLoadedValues implements multiraft.ValueLoader.
func (s *Shard) MeasureLoadedValues(data []byte) (size int) {
	if s.lockValuesCount == s.residentValues.txns.Len() {
		return 0
	}
	for commands := range s.iterateCommands(data) {
		for _, command := range commands {
			if values := s.getCommittedValues(command); values != nil && values.element == nil {
				size += values.size
			}
		}
	}
	return size
}

// hasExcessLockValues reports that this replica should apply no entry until a checkpoint has stored its values.
func (s *Shard) hasExcessLockValues() bool {
	budgets := s.config.Budgets
	return s.residentValues.size > budgets.limit/int64(s.config.ShardCount) && budgets.residentValueBytes.Load() > budgets.limit+keyspace.MaxTxnSize
}

// hasContendedLockValues reports that prewrites wait for memory that undecided transactions have held for long.
func (s *Shard) hasContendedLockValues() bool {
	oldest := s.residentValues.txns.Front()
	return oldest != nil && s.config.Loop.Now()-oldest.Value.(*preparedTxn).createdAt >= maxContendedLockAge && s.config.Budgets.locks.HasWaiters()
}

// putLockValues adds the values that no checkpoint has captured to the store's next one.
func (s *Shard) putLockValues() {
	for _, txn := range s.locks.txns {
		if values := txn.values; values != nil && !values.isCheckpointed {
			values.isCheckpointed = true
			for _, index := range values.indexes {
				s.store.PutLockValue(txn.prewrite.StartTs, index, txn.prewrite.Mutations[index].Value)
			}
		}
	}
}

// checkpointLocks adds the prepared transactions to state, and their new values to the store's next checkpoint.
func (s *Shard) checkpointLocks(state *wire.ShardState) {
	s.putLockValues()
	for _, txn := range s.locks.txns {
		prewrite, values := &txn.prewrite.PrewriteRequest, txn.values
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

// evictLockValues follows the end of a checkpoint.
func (s *Shard) evictLockValues() {
	for oldest := s.residentValues.txns.Front(); oldest != nil; oldest = s.residentValues.txns.Front() {
		txn := oldest.Value.(*preparedTxn)
		if !txn.values.isCheckpointed {
			return
		}
		for _, index := range txn.values.indexes {
			txn.prewrite.Mutations[index].Value = nil
		}
		s.removeResidentValues(txn)
		txn.reservation.MarkStored(txn.values.size)
	}
}

// restoreStoredValues completes a transaction that Open has restored without the values of stored.
func (s *Shard) restoreStoredValues(stored *wire.StoredValues) {
	txn := s.locks.getTxn(stored.StartTs)
	s.refundLocks(txn)
	txn.values = &lockValues{indexes: stored.MutationIndexes, size: int(stored.Size), isCheckpointed: true}
	s.chargeLocks(txn)
	txn.reservation.MarkStored(txn.values.size)
}
