package shard

import (
	"math"
	"time"

	"github.com/primakv/primakv/internal/diskspace"
	"github.com/primakv/primakv/internal/multiraft"
	"github.com/primakv/primakv/internal/mvcc"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/shard/state"
	"github.com/primakv/primakv/internal/wire"
)

// This file admits prewrites while a replica's disk is short of space. Decisions, which remove locks, are never limited.

// Each refusal causes an abort, which is not paced, and whose record lasts until the horizon passes it. To bound their rate
// for a caller that repeats its write without a pause, a refusal that follows another waits for up to this long.
const diskRefusalDelay = 200 * time.Millisecond

// prewriteDiskOverhead is about what a prewrite stores besides its keys and values: its outcome, and the headers of its versions.
const prewriteDiskOverhead = 64

// maxShortWriteTime divides prewrites into two classes, each with the whole rate, so that a heartbeat waits for no large value.
const maxShortWriteTime = 50 * time.Millisecond

// diskAdmission holds the times from which a leader may next start and refuse a prewrite.
type diskAdmission struct{ nextShortWriteAt, nextLongWriteAt, nextRefusalAt time.Duration }

var _ multiraft.CheckpointSizer = (*Shard)(nil)

// CanCheckpoint implements multiraft.CheckpointSizer.
func (s *Shard) CanCheckpoint() bool { return s.store.CanCheckpoint() }

// admitToDisk reports whether prewrite may continue. Otherwise r is refused, or dispatched again later.
func (l *leader) admitToDisk(r *request, prewrite *wire.PrewriteRequest) bool {
	if l.config.Disks == nil {
		return true
	}
	disk := l.config.Disks.GetLimitingDisk()
	level := diskspace.GetLevel(disk.Space)
	if level == diskspace.Ample {
		return true
	}
	size, allowance := measureMutations(prewrite), int(prewrite.GrowthAllowance)
	if limitsGrowth := level > diskspace.Full || level == diskspace.Full && allowance == 0; limitsGrowth && size > allowance {
		if l.startPreload(*r, listMutatedKeys(prewrite), math.MaxUint64) {
			return false
		}
		if l.measureGrowth(prewrite) > allowance {
			l.refuseGrowth(*r, prewrite, disk)
			return false
		}
	}
	if level == diskspace.Exhausted {
		l.counters.Overloads++
		l.refuseAfterDelay(*r, rpc.Errorf(wire.ErrorCode_OVERLOADED, "writes wait until old versions expire, because %v", disk))
		return false
	}
	return r.isPaced || l.pacePrewrite(r, disk.GetWriteTime(max(size, l.measureUndo(prewrite, level))+prewriteDiskOverhead))
}

// refuseGrowth refuses a prewrite that would add too much data. If one of its keys was written after
// its read, the error is a conflict: the put of a value that another transaction has since deleted
// measures as growth, but it cannot commit, and the rerun may add nothing.
func (l *leader) refuseGrowth(r request, prewrite *wire.PrewriteRequest, disk diskspace.ReplicaDisk) {
	for _, mutation := range prewrite.Mutations {
		canConflict := !mutation.Blind && mutation.Operation != wire.Operation_ADD
		if canConflict && l.isWrittenAfter(mutation.Key, state.GetReadTS(prewrite, mutation)) {
			reason := "was written after the transaction started"
			l.refuse(r, state.NewConflictError(prewrite.StartTs, mutation.Key, reason))
			return
		}
	}
	l.refuseAfterDelay(r, rpc.Errorf(wire.ErrorCode_DISK_FULL,
		"cannot add data, because %v; delete data, or add disk space or nodes", disk))
}

// pacePrewrite reports whether r, which takes writeTime of the shard's rate, may continue at once. It refuses nothing
// for a long wait: the transaction's other prewrites would have used their time for nothing.
func (l *leader) pacePrewrite(r *request, writeTime time.Duration) bool {
	now, nextAt := l.config.Loop.Now(), &l.diskAdmission.nextShortWriteAt
	if writeTime > maxShortWriteTime {
		nextAt = &l.diskAdmission.nextLongWriteAt
	}
	startAt := max(*nextAt, now-maxShortWriteTime) // A burst of that length needs no timer.
	if startAt-now > rpc.MaxQueueTime {
		l.failAfter(rpc.MaxWait, *r, rpc.Errorf(wire.ErrorCode_BLOCKED, "shard %d delays writes for lack of disk space", l.config.Group))
		return false
	}
	if *nextAt, r.isPaced = startAt+writeTime, true; startAt > now {
		l.delayPrewrite(*r, startAt-now)
	}
	return startAt <= now
}

func measureMutations(prewrite *wire.PrewriteRequest) (size int) {
	for _, mutation := range prewrite.Mutations {
		size += len(mutation.Key) + len(mutation.Value)
	}
	return size
}

// measureUndo returns the bytes that a commit of prewrite adds to the undo log on a disk at level. On a full one, a large deleted
// value adds none: it stays in the engine, or else the next checkpoint had to store it anyway, and its write has been paced.
func (l *leader) measureUndo(prewrite *wire.PrewriteRequest, level diskspace.Level) (size int) {
	for _, mutation := range prewrite.Mutations {
		valueSize := l.store.MeasureCachedValue(mutation.Key)
		if mutation.Operation != wire.Operation_DELETE || level < diskspace.Full || valueSize < mvcc.MinEvictedValueSize {
			size += valueSize
		}
	}
	return size
}

func listMutatedKeys(prewrite *wire.PrewriteRequest) (keys [][]byte) {
	for _, mutation := range prewrite.Mutations {
		keys = append(keys, mutation.Key)
	}
	return keys
}

// measureGrowth returns the bytes that prewrite stores beyond those that it replaces or deletes. It returns 0 if a put or a
// deletion meets an undecided lock, whose value may be the one that it removes: the prewrite stops at that lock, and is measured again afterward.
func (l *leader) measureGrowth(prewrite *wire.PrewriteRequest) (growth int) {
	defer l.responses.clearValues()
	latest := l.responses.addValue()
	for _, mutation := range prewrite.Mutations {
		if mutation.Operation != wire.Operation_DELETE {
			growth += len(mutation.Key) + len(mutation.Value)
		}
		switch undecided := l.readKey(mutation.Key, math.MaxUint64, latest); {
		case undecided != nil && mutation.Operation != wire.Operation_ADD:
			return 0
		case latest.Found:
			growth -= len(mutation.Key) + len(latest.Value)
		case undecided != nil && mutation.Operation == wire.Operation_ADD:
			// Adds share a lock, and the first was admitted with the key. At any other lock, the prewrite stops.
			growth -= len(mutation.Key) + len(mutation.Value)
		}
	}
	return growth
}

func (l *leader) refuseAfterDelay(r request, failure *wire.Error) {
	now := l.config.Loop.Now()
	delay := min(max(l.diskAdmission.nextRefusalAt-now, 0), diskRefusalDelay)
	l.diskAdmission.nextRefusalAt = now + delay + diskRefusalDelay
	l.failAfter(delay, r, failure)
}

func (l *leader) failAfter(delay time.Duration, r request, failure *wire.Error) {
	call := rpc.Call{Request: &wire.Request{Id: r.Request.Id}, Responder: r.Responder} // It retains no mutation.
	l.config.Loop.After(delay, func() { call.Fail(failure) })
}

func (l *leader) delayPrewrite(r request, delay time.Duration) {
	r.isPreloaded = false // The results of a preload do not last.
	if !l.reserveActiveWaiter(&r) {
		return
	}
	if delay > rpc.MaxWait/2 {
		r.Fail(rpc.Errorf(wire.ErrorCode_QUEUED, "shard %d delays a write for lack of disk space", l.config.Group))
	}
	l.config.Loop.After(delay, func() {
		if l.endActiveWait(&r); l.isCurrent() {
			l.dispatch(r)
		} else {
			r.Fail(l.newStepDownError())
		}
	})
}
