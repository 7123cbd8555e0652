package state

import (
	"cmp"
	"math"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/txnstate"
	"github.com/primakv/primakv/internal/wire"
)

func (s *State[A]) applyPrewrite(prewrite *wire.PrewriteRequest, now time.Duration, events *Events[A]) {
	before := s.GetRecord(prewrite.StartTs)
	record, err := s.EvaluatePrewrite(prewrite, before)
	if err != nil || before.State != wire.TxnState_NONE {
		events.Record, events.Err = record, err
		return
	}
	for index, mutation := range prewrite.Mutations {
		s.prefetchMutations(prewrite.Mutations, index)
		if held := s.locks.GetLocks(mutation.Key); held != nil && held.Excludes(mutation) {
			events.IsLocked = true
			return
		}
		if err := s.checkVersions(prewrite, mutation); err != nil {
			events.Err = err
			return
		}
	}
	s.recordApplicationWrite(prewrite)
	events.Record, events.Prepared = record, s.locks.Add(prewrite, record, now)
}

// applyOnePhase commits events.Prepared. It leaves it prepared if one of its
// adds or blind writes would precede a version that was applied after the leader chose commitTS.
func (s *State[A]) applyOnePhase(commitTS keyspace.Timestamp, events *Events[A]) {
	prewrite := &events.Prepared.Prewrite
	for _, mutation := range prewrite.Mutations {
		if (mutation.Blind || mutation.Operation == wire.Operation_ADD) && s.store.ChangedSince(mutation.Key, commitTS-1) {
			return
		}
	}
	commit := &wire.CommitRequest{StartTs: prewrite.StartTs, Primary: prewrite.Primary, CommitTs: commitTS}
	events.Record, events.Err = txnstate.DecideCommit(commit, events.Record, s.watermarks.Horizon)
	s.storeDecision(events.Prepared.ID(), nil, events)
	events.Prepared = nil
}

// EvaluatePrewrite is txnstate.DecidePrewrite, but creates no record below the restore fence, and none for a restore that an
// application's write has followed.
func (s *State[A]) EvaluatePrewrite(prewrite *wire.PrewriteRequest, before txnstate.Record) (txnstate.Record, *wire.Error) {
	record, err := txnstate.DecidePrewrite(prewrite, before, s.watermarks.SafePoint)
	switch {
	case err != nil || before.State != wire.TxnState_NONE:
	case prewrite.StartTs < s.watermarks.RestoreFence:
		return before, rpc.Errorf(wire.ErrorCode_RESTORE_INCOMPLETE, "txn %d began before a restore, which began at %d", prewrite.StartTs, s.watermarks.RestoreFence)
	case prewrite.RestoreLoad != 0 && prewrite.RestoreLoad <= s.watermarks.ApplicationWriteTs:
		return before, rpc.Errorf(wire.ErrorCode_RESTORE_INCOMPLETE, "an application wrote at %d, after the start of the restore at %d",
			s.watermarks.ApplicationWriteTs, prewrite.RestoreLoad-1)
	}
	return record, err
}

// recordApplicationWrite keeps the evidence of a write in the same entry as the write, so a recovery loses both or neither.
func (s *State[A]) recordApplicationWrite(prewrite *wire.PrewriteRequest) {
	if current := s.watermarks; prewrite.RestoreLoad == 0 {
		current.ApplicationWriteTs = max(current.ApplicationWriteTs, prewrite.StartTs, current.LegacyRecoveryFence)
	}
}

// checkVersions returns an error if the committed versions of its key rule out mutation.
func (s *State[A]) checkVersions(prewrite *wire.PrewriteRequest, mutation *wire.Mutation) *wire.Error {
	if mutation.Operation != wire.Operation_ADD {
		if !mutation.Blind && s.MayHaveChangedSince(mutation.Key, GetReadTS(prewrite, mutation)) {
			return NewConflictError(prewrite.StartTs, mutation.Key, "was written after the transaction started")
		}
		return nil
	}
	if latest := s.store.Get(mutation.Key, math.MaxUint64); latest.Found && len(latest.Value) != keyspace.CounterSize {
		err := rpc.Errorf(wire.ErrorCode_NOT_INTEGER, "cannot add to key %q: its value has %d bytes, expected %d",
			mutation.Key, len(latest.Value), keyspace.CounterSize)
		err.Key = mutation.Key
		return err
	}
	return nil
}

// MayHaveChangedSince is true below the safe point, where the store has dropped its deletions.
func (s *State[A]) MayHaveChangedSince(key []byte, ts keyspace.Timestamp) bool {
	return ts < s.watermarks.SafePoint || s.store.ChangedSince(key, ts)
}

// GetReadTS returns the timestamp above which a version conflicts with mutation, unless that is blind.
func GetReadTS(prewrite *wire.PrewriteRequest, mutation *wire.Mutation) keyspace.Timestamp {
	return cmp.Or(mutation.ReadTs, prewrite.StartTs)
}

// NewConflictError returns the CONFLICT of transaction startTS. reason completes a sentence about key.
func NewConflictError(startTS keyspace.Timestamp, key []byte, reason string) *wire.Error {
	err := rpc.Errorf(wire.ErrorCode_CONFLICT, "txn %d: key %q %s", startTS, key, reason)
	err.Key = key
	return err
}
