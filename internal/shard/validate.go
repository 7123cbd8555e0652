package shard

import (
	"cmp"
	"slices"

	"github.com/primakv/primakv/internal/mvcc"
	"github.com/primakv/primakv/internal/shard/state"
	"github.com/primakv/primakv/internal/wire"
)

// handleValidate succeeds if no other transaction has committed, or can still commit, a write to
// the keys and ranges in (start_ts, commit_ts], or to the keys above read_ts. It also fails on a version
// above commit_ts, which costs a rare retry and saves a walk through the key's history.
func (l *leader) handleValidate(r request, validate *wire.ValidateRequest) {
	if !l.tryStartRead(r, validate.StartTs, validate.CommitTs) {
		return
	}
	var uncachedKeys [][]byte
	for _, key := range validate.Keys {
		if readTS := cmp.Or(validate.ReadTs, validate.StartTs); l.store.NeedsChangePreload(key, readTS) {
			uncachedKeys = append(uncachedKeys, key)
		} else if l.state.MayHaveChangedSince(key, readTS) {
			l.refuseStaleRead(r, key)
			return
		}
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
	l.validateUncachedKeys(r, uncachedKeys, false)
}

// validateUncachedKeys checks keys and then the ranges of r, under the precondition of validateRanges. isFirstPreloaded means
// that keys[0] has just been read from the disk. It is then checked even if a checkpoint has discarded that result, so each read makes progress.
func (l *leader) validateUncachedKeys(r request, keys [][]byte, isFirstPreloaded bool) {
	validate := r.Request.GetValidate()
	readTS := cmp.Or(validate.ReadTs, validate.StartTs)
	for index, key := range keys {
		if (index > 0 || !isFirstPreloaded) && l.store.NeedsChangePreload(key, readTS) {
			l.resumeAfterPause(r, mvcc.Pause{Preload: l.store.PlanChangePreload(keys[index:], readTS)}, func(r request) {
				if l.tryStartRead(r, validate.StartTs, validate.CommitTs) {
					l.validateUncachedKeys(r, keys[index:], true)
				}
			})
			return
		}
		if l.state.MayHaveChangedSince(key, readTS) {
			l.refuseStaleRead(r, key)
			return
		}
	}
	l.validateRanges(r, validate.Ranges)
}

// validateRanges answers r, in one or more callbacks. No transaction can still commit a write that r must detect.
func (l *leader) validateRanges(r request, ranges []*wire.KeyRange) {
	validate := r.Request.GetValidate()
	for index, read := range ranges {
		key, pause := l.store.FindChange(read.Start, read.End, validate.StartTs)
		if key != nil {
			l.refuseStaleRead(r, key)
			return
		}
		if pause.IsPaused() {
			l.resumeAfterPause(r, pause, func(r request) {
				if l.tryStartRead(r, validate.StartTs, validate.CommitTs) {
					l.validateRanges(r, append([]*wire.KeyRange{{Start: pause.GetResume(read.Start), End: read.End}}, ranges[index+1:]...))
				}
			})
			return
		}
	}
	r.Reply(new(wire.Response))
}

func (l *leader) refuseStaleRead(r request, key []byte) {
	l.refuse(r, state.NewConflictError(r.Request.GetValidate().StartTs, key, "was written after the transaction read it"))
}

func (l *leader) findValidationBlocker(validate *wire.ValidateRequest) *lock {
	isBlocking := func(txn *preparedTxn) bool {
		wasRead := txn.Release() != nil && txn.MayCommitBy(cmp.Or(validate.ReadTs, validate.StartTs))
		return txn.Prewrite.StartTs != validate.StartTs && txn.MayCommitBy(validate.CommitTs) && !wasRead
	}
	for _, key := range validate.Keys {
		for held := l.locks.GetLocks(key); held != nil; held = held.Next() {
			if isBlocking(held.Txn) {
				return held
			}
		}
	}
	for _, keyRange := range validate.Ranges {
		for held := range l.locks.IterateRange(keyRange.Start, keyRange.End) {
			if isBlocking(held.Txn) {
				return held
			}
		}
	}
	return nil
}
