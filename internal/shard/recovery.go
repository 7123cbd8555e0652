package shard

import (
	"math"
	"slices"
	"time"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/recovery"
)

// A forced election may discard locks whose prewrite was acknowledged. The shard's leader therefore announces a
// recovery fence to all shards: a timestamp from after the election. A primary commits a transaction that starts
// below the fence only once every other participant has confirmed its locks.

const (
	announceTimeout    = 2 * time.Second
	announceRetryDelay = 20 * time.Millisecond
)

// announcement is the state of a leader whose epoch is above Watermarks.announced_epoch, and otherwise zero.
type announcement struct {
	epoch uint64
	fence keyspace.Timestamp // math.MaxUint64 until the oracle has answered.
	// Prewrites wait for the first attempt of each shard, so that the fence precedes the end of the outage. They do not
	// wait for an unreachable shard, which may never return.
	firstAttemptCount   int
	unacknowledgedCount int
}

func (l *leader) prepareAnnouncement() {
	if epoch := recovery.GetEpoch(l.config.Replica.GetTerm().Term); epoch > l.watermarks.AnnouncedEpoch {
		l.announcement = announcement{epoch: epoch, fence: math.MaxUint64}
	}
}

// startAnnouncement takes the leader's first timestamp of the oracle.
func (l *leader) startAnnouncement(oracleTS keyspace.Timestamp) {
	if l.announcement.epoch == 0 {
		return
	}
	otherShardCount := l.config.ShardCount - 1
	l.announcement.fence, l.announcement.firstAttemptCount, l.announcement.unacknowledgedCount = oracleTS, otherShardCount, otherShardCount
	for shard := keyspace.MetadataGroup + 1; int(shard) <= l.config.ShardCount; shard++ {
		if shard != l.config.Group {
			l.announceFence(shard, true)
		}
	}
}

// announceFence repeats the request until shard has applied it.
func (l *leader) announceFence(shard keyspace.GroupID, isFirstAttempt bool) {
	a := &l.announcement
	body := &wire.Request_Fence{Fence: &wire.FenceRequest{Ts: a.fence, IsRecovery: true}}
	l.config.Caller.Call(&wire.Request{Group: shard, Body: body}, announceTimeout, func(response *wire.Response) {
		if !l.isCurrent() {
			return
		}
		if response.Error != nil {
			l.config.Loop.After(announceRetryDelay, func() {
				if l.isCurrent() {
					l.announceFence(shard, false)
				}
			})
		} else if a.unacknowledgedCount--; a.unacknowledgedCount == 0 {
			watermarks := &wire.Watermarks{RecoveryFence: a.fence, AnnouncedEpoch: a.epoch}
			l.propose(&wire.ShardCommand{Watermarks: watermarks}, newInternalRequest(new(wire.Request)))
		}
		if isFirstAttempt {
			if a.firstAttemptCount--; a.firstAttemptCount == 0 {
				l.wake(&l.lease.waiters)
			}
		}
	})
}

func (l *leader) getRecoveryFence() keyspace.Timestamp {
	return max(l.watermarks.RecoveryFence, l.announcement.fence)
}

// needsLockCheck reports whether another participant of txn may have lost its locks.
func (l *leader) needsLockCheck(txn *preparedTxn) bool {
	fence := l.getRecoveryFence()
	return txn.prewrite.StartTs < fence && txn.checkedFence != fence && len(txn.prewrite.Participants) > 1
}

// checkLocks parks the Commit r until all participants of txn have confirmed their locks, or txn is aborted because
// one has none. If a participant does not answer, r expires, and its repetition asks again.
func (l *leader) checkLocks(r request, txn *preparedTxn) {
	l.waiterCount++ // A full leader does not refuse a decision.
	txn.waiters = append(txn.waiters, r)
	if txn.isCheckingLocks {
		return
	}
	id, fence := txn.getID(), l.getRecoveryFence()
	shards := slices.DeleteFunc(slices.Clone(txn.prewrite.Participants), func(shard keyspace.GroupID) bool { return shard == l.config.Group })
	pendingCount, confirmedCount := len(shards), 0
	txn.isCheckingLocks = true
	for _, shard := range shards {
		body := &wire.Request_InspectLock{InspectLock: &wire.InspectLockRequest{StartTs: id.StartTS, Primary: id.Primary}}
		l.config.Caller.Call(&wire.Request{Group: shard, Body: body}, resolveTimeout, func(response *wire.Response) {
			if !l.isCurrent() || l.locks.getTxn(id.StartTS) != txn {
				return
			}
			pendingCount--
			txn.isCheckingLocks = pendingCount > 0
			switch state := response.GetStatus().GetState(); {
			case response.Error != nil:
			case state == wire.TxnState_NONE, state == wire.TxnState_ABORTED:
				l.config.Logger.Warn("aborting a transaction that lacks its locks on a participant after a forced election",
					"shard", l.config.Group, "participant", shard, "start_ts", id.StartTS)
				l.dispatch(newInternalRequest(&wire.Request{Body: &wire.Request_Abort{Abort: &wire.AbortRequest{StartTs: id.StartTS, Primary: id.Primary}}}))
			default:
				if confirmedCount++; confirmedCount == len(shards) {
					txn.checkedFence = fence
					l.wakeWaiters(txn)
				}
			}
		})
	}
}
