package state

import (
	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/mvcc"
	"github.com/primakv/primakv/internal/txnstate"
	"github.com/primakv/primakv/internal/wire"
)

// AuditRecord describes the record of txn to package settlement. It tolerates a damaged table.
func (s *State[A]) AuditRecord(txn *wire.AuditedTxn) *wire.AuditedRecord {
	horizon := s.GetSecondaryHorizon()
	if txn.GetPrimaryShard() == s.config.Group {
		horizon = s.getOutcomeHorizon(txn.GetStartTs())
	}
	var record txnstate.Record
	switch damage := engine.CatchDamage(func() { record = s.GetRecord(txn.GetStartTs()) }); {
	case damage != nil, s.skipped.startTSs[txn.GetStartTs()]:
		return &wire.AuditedRecord{State: wire.RecordState_RECORD_UNAVAILABLE}
	case record.State == wire.TxnState_NONE && txn.GetStartTs() < horizon:
		return &wire.AuditedRecord{State: wire.RecordState_RECORD_COLLECTED}
	case record.State == wire.TxnState_NONE:
		return &wire.AuditedRecord{State: wire.RecordState_RECORD_MISSING}
	case record.State == wire.TxnState_ABORTED, record.PrimaryHash != txn.GetPrimaryHash(), record.Digest != txn.GetDigest():
		return &wire.AuditedRecord{State: wire.RecordState_RECORD_ABORTED}
	case record.State == wire.TxnState_PREPARED:
		return &wire.AuditedRecord{State: wire.RecordState_RECORD_PREPARED}
	default:
		return &wire.AuditedRecord{State: wire.RecordState_RECORD_COMMITTED, CommitTs: record.CommitTS}
	}
}

// GetAbortReason returns the reason that the record of settled stores, or nil.
func GetAbortReason(settled *wire.SettledTxn) *wire.AbortReason {
	if !settled.IsOutcomeUnknown {
		return nil
	}
	return &wire.AbortReason{IsOutcomeUnknown: true}
}

// applySettledTxn stores the outcome of a transaction that has no record. It may be the primary record, and is kept as long.
func (s *State[A]) applySettledTxn(settled *wire.SettledTxn) {
	txn := settled.GetTxn()
	if s.GetRecord(txn.GetStartTs()).State != wire.TxnState_NONE {
		return
	}
	abortReason, _ := GetAbortReason(settled).MarshalVT() // The generated encoder never fails.
	s.store.PutOutcome(mvcc.Outcome{
		StartTS: txn.GetStartTs(), CommitTS: settled.CommitTs, Committed: settled.CommitTs != 0, IsPrimary: true,
		PrimaryHash: txn.GetPrimaryHash(), Digest: txn.GetDigest(), Participants: txn.GetParticipants(), AbortReason: abortReason,
	})
}
