package shard

import (
	"encoding/binary"
	"fmt"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/mvcc"
	"github.com/primakv/primakv/internal/txnstate"
	"github.com/primakv/primakv/internal/wire"
)

// getRecord returns the applied record of the transaction that started at startTS.
func (s *Shard) getRecord(startTS keyspace.Timestamp) txnstate.Record {
	if txn := s.locks.GetTxn(startTS); txn != nil {
		return txn.Record
	}
	outcome, found := s.store.GetOutcome(startTS)
	if !found {
		return txnstate.Record{}
	}
	state := wire.TxnState_ABORTED
	if outcome.Committed {
		state = wire.TxnState_COMMITTED
	}
	return txnstate.Record{
		State:        state,
		PrimaryHash:  outcome.PrimaryHash,
		Digest:       outcome.Digest,
		CommitTS:     outcome.CommitTS,
		Participants: outcome.Participants,
		AbortReason:  decodeAbortReason(outcome),
	}
}

func decodeAbortReason(outcome mvcc.Outcome) *wire.AbortReason {
	if outcome.AbortReason == nil {
		return nil
	}
	reason := new(wire.AbortReason)
	if err := reason.UnmarshalVTUnsafe(outcome.AbortReason); err != nil {
		panic(fmt.Errorf("decode the abort reason of txn %d: %w", outcome.StartTS, err))
	}
	return reason
}

// storeDecision records the outcome of id, which had none, and replaces its locks by versions if
// it committed.
func (s *Shard) storeDecision(id txnstate.ID, record txnstate.Record) {
	isCommitted, isPrimary := record.State == wire.TxnState_COMMITTED, s.holdsKey(id.Primary)
	abortReason, _ := record.AbortReason.MarshalVT() // The generated encoder never fails.
	s.store.PutOutcome(mvcc.Outcome{
		StartTS:      id.StartTS,
		CommitTS:     record.CommitTS,
		Committed:    isCommitted,
		IsPrimary:    isPrimary,
		PrimaryHash:  record.PrimaryHash,
		Digest:       record.Digest,
		Participants: record.Participants,
		AbortReason:  abortReason,
	})
	if s.leader != nil && isPrimary {
		s.counters.countOutcome(isCommitted)
	}
	if isPrimary {
		s.registeredReads.Remove(id.StartTS)
	}
	if s.leader != nil {
		s.leader.cancelAdmission(id.StartTS)
	}
	txn := s.locks.GetTxn(id.StartTS)
	if txn == nil {
		if isPrimary && id.StartTS < s.watermarks.SafePoint {
			s.lateAborts.add(id.StartTS, s.watermarks.SafePoint)
		}
		return
	}
	if isCommitted {
		s.storeVersions(txn, record.CommitTS)
	}
	s.locks.Remove(txn)
	s.locks.DeleteStoredValues(txn)
	if s.leader != nil {
		if isCommitted {
			s.leader.recordCommitInQueue(&txn.Prewrite.PrewriteRequest, record.CommitTS)
		}
		s.leader.notifyDecision(txn, record.CommitTS)
		s.leader.wakeWaiters(txn)
	}
}

func (s *Shard) storeVersions(txn *preparedTxn, commitTS keyspace.Timestamp) {
	mutations := txn.Prewrite.Mutations
	for index, mutation := range mutations {
		s.prefetchMutations(mutations, index)
		s.storeOrSkipVersion(txn, mutation, commitTS)
	}
	if s.leader != nil {
		s.leader.observeTimestamp(commitTS)
	}
}

func (s *Shard) storeVersion(txn *preparedTxn, mutation *wire.Mutation, commitTS keyspace.Timestamp) {
	switch mutation.Operation {
	case wire.Operation_PUT:
		s.store.Put(mutation.Key, s.locks.GetMutationValue(txn, mutation), commitTS)
	case wire.Operation_DELETE:
		s.store.Delete(mutation.Key, commitTS)
	case wire.Operation_ADD:
		s.store.Add(mutation.Key, int64(binary.LittleEndian.Uint64(mutation.Value)), commitTS)
	}
}
