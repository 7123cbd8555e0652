package shard

import (
	"slices"

	"github.com/primakv/primakv/api/wire"
)

// handleValidate succeeds if no other transaction has committed, or can still commit, a write to
// the keys and ranges in (start_ts, commit_ts]. It also fails on a version above commit_ts, which
// costs a rare retry and saves a walk through the key's history.
func (l *leader) handleValidate(r request, validate *wire.ValidateRequest) {
	if !l.admitRead(r, validate.StartTs, validate.CommitTs) {
		return
	}
	if key, isChanged := l.findChangedKey(validate); isChanged {
		l.refuse(r, newConflictError(validate.StartTs, key, "was written after the transaction read it"))
		return
	}
	if blocker := l.findValidationBlocker(validate); blocker != nil {
		l.waitOrConflict(r, validate.StartTs, blocker)
		return
	}
	coversRange := func(read *wire.KeyRange) bool { return l.intents.coversRange(validate.CommitTs, read.Start, read.End) }
	if l.intents.coversKeys(validate.CommitTs, validate.Keys...) || slices.ContainsFunc(validate.Ranges, coversRange) {
		l.waitForIntents(r)
		return
	}
	r.Reply(new(wire.Response))
}

func (l *leader) findChangedKey(validate *wire.ValidateRequest) (key []byte, isChanged bool) {
	for _, key := range validate.Keys {
		if l.store.ChangedSince(key, validate.StartTs) {
			return key, true
		}
	}
	for _, keyRange := range validate.Ranges {
		if key, isChanged := l.store.FindChange(keyRange.Start, keyRange.End, validate.StartTs); isChanged {
			return key, true
		}
	}
	return nil, false
}

func (l *leader) findValidationBlocker(validate *wire.ValidateRequest) *lock {
	isBlocking := func(txn *preparedTxn) bool {
		wasRead := txn.release != nil && txn.mayCommitBy(validate.StartTs)
		return txn.prewrite.StartTs != validate.StartTs && txn.mayCommitBy(validate.CommitTs) && !wasRead
	}
	for _, key := range validate.Keys {
		for held := l.locks.getLocks(key); held != nil; held = held.next {
			if isBlocking(held.txn) {
				return held
			}
		}
	}
	for _, keyRange := range validate.Ranges {
		for held := range l.locks.iterateRange(keyRange.Start, keyRange.End) {
			if isBlocking(held.txn) {
				return held
			}
		}
	}
	return nil
}
