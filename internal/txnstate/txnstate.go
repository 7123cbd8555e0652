// Package txnstate decides the transitions of one transaction record on one shard.
//
// It performs no I/O and reads no clock, so replicas that apply the same log reach the same
// state. Callers reply only after the transition is committed in Raft. Every function returns the
// record after the request, which is unchanged if there is an error.
package txnstate

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// ID identifies a transaction.
type ID struct {
	StartTS keyspace.Timestamp
	Primary []byte
}

func (id ID) String() string { return fmt.Sprintf("%d (primary %q)", id.StartTS, id.Primary) }

// HashPrimary returns the value of Record.PrimaryHash for id.
func (id ID) HashPrimary() uint64 { return xxh3.Hash(id.Primary) }

// Record is the replicated state of one transaction on one shard. The zero value is state NONE.
type Record struct {
	State        wire.TxnState      // Invariant: COMMITTED and ABORTED are terminal.
	PrimaryHash  uint64             // Invariant: never changes once State is not NONE.
	Digest       uint64             // Of the whole transaction, from its first prewrite.
	CommitTS     keyspace.Timestamp // Invariant: above StartTS if State is COMMITTED, otherwise 0.
	Participants []keyspace.GroupID // Retained after the decision, so a retry can finish the cleanup.
	AbortReason  *wire.AbortReason  // Of the Abort that decided the primary record. May be nil.
}

// IsDecided reports whether the state is terminal.
func (r Record) IsDecided() bool {
	return r.State == wire.TxnState_COMMITTED || r.State == wire.TxnState_ABORTED
}

// DecidePrewrite returns the record after request, provided that its keys have no conflict, which
// the caller checks if the state was NONE.
func DecidePrewrite(request *wire.PrewriteRequest, record Record, safePoint keyspace.Timestamp) (Record, *wire.Error) {
	id := ID{request.StartTs, request.Primary}
	switch {
	case record.State == wire.TxnState_ABORTED:
		return record, rpc.Errorf(wire.ErrorCode_TXN_ABORTED, "cannot prewrite txn %v: aborted", id)
	case hasOtherPrimary(id, record):
		return record, newWrongPrimaryError(id)
	case record.State != wire.TxnState_NONE && record.Digest != request.Digest:
		return record, rpc.Errorf(wire.ErrorCode_TXN_MISMATCH, "txn %v was prewritten with other mutations", id)
	case record.State != wire.TxnState_NONE:
		return record, nil
	case id.StartTS < safePoint:
		// Below safePoint, a conflicting version or a rollback marker may have been collected.
		return record, rpc.Errorf(wire.ErrorCode_TXN_TOO_OLD, "txn %v is below safe point %d", id, safePoint)
	}
	return NewPreparedRecord(request), nil
}

// NewPreparedRecord returns the record that a successful first prewrite creates.
func NewPreparedRecord(request *wire.PrewriteRequest) Record {
	return Record{
		State:        wire.TxnState_PREPARED,
		PrimaryHash:  ID{request.StartTs, request.Primary}.HashPrimary(),
		Digest:       request.Digest,
		Participants: request.Participants,
	}
}

// DecideCommit returns the primary record after a commit. A repeat keeps the original CommitTS.
func DecideCommit(request *wire.CommitRequest, record Record, horizon keyspace.Timestamp) (Record, *wire.Error) {
	id := ID{request.StartTs, request.Primary}
	if err := CheckLookup(id, record, horizon); err != nil {
		return record, err
	}
	switch record.State {
	case wire.TxnState_NONE:
		return record, rpc.Errorf(wire.ErrorCode_NOT_PREPARED, "cannot commit txn %v: not prepared", id)
	case wire.TxnState_ABORTED:
		return record, rpc.Errorf(wire.ErrorCode_TXN_ABORTED, "cannot commit txn %v: aborted", id)
	case wire.TxnState_PREPARED:
		record.State, record.CommitTS = wire.TxnState_COMMITTED, request.CommitTs
	}
	return record, nil
}

// DecideAbort returns the primary record after an abort.
func DecideAbort(request *wire.AbortRequest, record Record, horizon keyspace.Timestamp) (Record, *wire.Error) {
	id := ID{request.StartTs, request.Primary}
	if record.State == wire.TxnState_ABORTED {
		// The marker fences every prewrite of StartTS, so the answer holds for any primary.
		return record, nil
	}
	if err := CheckLookup(id, record, horizon); err != nil {
		return record, err
	}
	switch record.State {
	case wire.TxnState_COMMITTED:
		return record, rpc.Errorf(wire.ErrorCode_TXN_COMMITTED, "cannot abort txn %v: committed at %d", id, record.CommitTS)
	case wire.TxnState_NONE:
		// The rollback marker rejects a delayed prewrite.
		record.PrimaryHash, record.Participants = id.HashPrimary(), request.Participants
	}
	// A failed condition or add of other mutations would contradict the TXN_MISMATCH that a copy of their prewrite has got.
	if reason := request.Reason; record.State == wire.TxnState_NONE || len(reason.GetKey()) == 0 || reason.Digest == record.Digest {
		record.AbortReason = reason
	}
	record.State = wire.TxnState_ABORTED
	return record, nil
}

// DecideFinalize returns a shard's record after it learns the primary record's outcome. isPrimary
// tells whether the shard holds the primary key: Finalize never decides there.
func DecideFinalize(request *wire.FinalizeRequest, record Record, horizon keyspace.Timestamp, isPrimary bool) (Record, *wire.Error) {
	id := ID{request.StartTs, request.Primary}
	switch {
	case hasOtherPrimary(id, record) && record.State == wire.TxnState_ABORTED && (request.State == wire.TxnState_ABORTED || id.StartTS < horizon):
		// An Abort with a wrong primary leaves such a marker, also where a record has been collected. It excludes
		// every lock of StartTS, so nothing is left to finalize, and it does not show that request is wrong.
		return record, nil
	case hasOtherPrimary(id, record):
		return record, newWrongPrimaryError(id)
	case isCollected(id, record, horizon), record.State == request.State && record.CommitTS == request.CommitTs:
		return record, nil
	case isPrimary, record.IsDecided(), record.State == wire.TxnState_NONE && request.State == wire.TxnState_COMMITTED:
		return record, rpc.Errorf(wire.ErrorCode_INVARIANT_VIOLATION,
			"cannot finalize txn %v as %v with commit_ts %d: the record is %v with commit_ts %d",
			id, request.State, request.CommitTs, record.State, record.CommitTS)
	}
	record.State, record.CommitTS, record.PrimaryHash = request.State, request.CommitTs, id.HashPrimary()
	return record, nil
}

// CheckLookup returns an error unless record tells the state of id. It is all of GetStatus.
func CheckLookup(id ID, record Record, horizon keyspace.Timestamp) *wire.Error {
	switch {
	case hasOtherPrimary(id, record):
		return newWrongPrimaryError(id)
	case isCollected(id, record, horizon):
		return rpc.Errorf(wire.ErrorCode_TXN_TOO_OLD, "txn %v is below horizon %d and has no record", id, horizon)
	}
	return nil
}

// isCollected reports whether a record of id may have existed and been garbage collected.
func isCollected(id ID, record Record, horizon keyspace.Timestamp) bool {
	return record.State == wire.TxnState_NONE && id.StartTS < horizon
}

func hasOtherPrimary(id ID, record Record) bool {
	return record.State != wire.TxnState_NONE && record.PrimaryHash != id.HashPrimary()
}

func newWrongPrimaryError(id ID) *wire.Error {
	return rpc.Errorf(wire.ErrorCode_WRONG_PRIMARY, "the record of txn %v names another primary", id)
}
