package shard

import (
	"math"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/recovery"
	"github.com/primakv/primakv/internal/wire"
)

// A forced election may discard locks whose prewrite was acknowledged. The shard's leader therefore announces a
// recovery fence, a timestamp from after the election, which the metadata group passes to all shards. A primary commits
// a transaction that starts below the fence only once every other participant has confirmed its locks. See checkLocks.

const (
	// announceTimeout allows for two broadcasts that wait for an unreachable shard.
	announceTimeout    = 7 * time.Second
	announceRetryDelay = 200 * time.Millisecond
)

// announcement is a leader's unreplicated knowledge of recovery fences.
type announcement struct {
	// epoch is the leader's epoch while the metadata group has not acknowledged its fence, and otherwise 0.
	// Prewrites wait until then, so that the fence precedes the end of the outage.
	epoch uint64
	fence keyspace.Timestamp // The leader's own: 0 if it has none, and math.MaxUint64 until the oracle has answered.
	// reportedFence is the metadata group's. A shard without a leader misses its broadcast, so a new leader
	// assumes one at its own first timestamp, as provisionalFence, until it gets the watermarks. See also SetWatermarksDeadline.
	reportedFence, provisionalFence keyspace.Timestamp
}

func (s *Shard) hasHadForcedElection() bool {
	return recovery.GetEpoch(s.config.Replica.GetTerm().Term) != 0
}

func (l *leader) prepareAnnouncement() {
	l.announcement.provisionalFence = math.MaxUint64
	if epoch := recovery.GetEpoch(l.config.Replica.GetTerm().Term); epoch > l.watermarks.AnnouncedEpoch {
		l.announcement.epoch, l.announcement.fence = epoch, math.MaxUint64
	}
}

// startAnnouncement takes the leader's first timestamp of the oracle.
func (l *leader) startAnnouncement(oracleTS keyspace.Timestamp) {
	a := &l.announcement
	if a.provisionalFence = min(a.provisionalFence, oracleTS); a.epoch != 0 {
		a.fence = oracleTS
		l.announceFence()
	}
}

// announceFence repeats the request until the metadata group has broadcast the fence.
func (l *leader) announceFence() {
	a := &l.announcement
	body := &wire.Request_Fence{Fence: &wire.FenceRequest{Ts: a.fence, IsRecovery: true, SenderEpoch: &wire.ShardEpoch{Shard: l.config.Group, Epoch: a.epoch}}}
	l.config.Caller.Call(&wire.Request{Group: keyspace.MetadataGroup, Body: body}, announceTimeout, func(response *wire.Response) {
		switch {
		case !l.isCurrent():
		case response.Error != nil:
			l.config.Loop.After(announceRetryDelay, func() {
				if l.isCurrent() {
					l.announceFence()
				}
			})
		default:
			watermarks := &wire.Watermarks{RecoveryFence: a.fence, AnnouncedEpoch: a.epoch}
			l.propose(&wire.ShardCommand{Watermarks: watermarks}, newInternalRequest(new(wire.Request)))
			a.epoch = 0
			l.wake(&l.lease.waiters)
		}
	})
}

func (l *leader) setReportedFence(fence keyspace.Timestamp) {
	a := &l.announcement
	a.reportedFence, a.provisionalFence = max(a.reportedFence, fence), 0
}

// SetWatermarksDeadline sets the time of the loop from which a broadcast of a fence that the latest watermarks lack may have ended.
// After deadline, and before the first call, a leader checks the locks of every transaction.
func (s *Shard) SetWatermarksDeadline(deadline time.Duration) { s.watermarksDeadline = deadline }

// getReceivedFence omits the fences that l only assumes, which could hide the arrival of a new one.
func (l *leader) getReceivedFence() keyspace.Timestamp {
	return max(l.watermarks.RecoveryFence, l.announcement.reportedFence)
}

func (l *leader) getRecoveryFence() keyspace.Timestamp {
	return max(l.getReceivedFence(), l.announcement.fence)
}

func (l *leader) getLockCheckFence() keyspace.Timestamp {
	if l.config.Loop.Now() >= l.watermarksDeadline {
		return math.MaxUint64
	}
	return max(l.getRecoveryFence(), l.announcement.provisionalFence)
}
