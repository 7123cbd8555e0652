package shard

import (
	"math"
	"time"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// A leader whose replication is the bottleneck must not accept more than it can finish before its senders time out, nor
// let them time out while it makes progress. See journal/bug-overload-outlasts-its-cause.md.

const (
	// maxProposalDelay is the time in which a leader replicates its queued proposals at its recent rate. Further prewrites
	// wait in the loop's queue, whose delay shrinks the senders' windows.
	maxProposalDelay = 250 * time.Millisecond
	// minQueuedBytes is the limit of a leader that has been idle.
	minQueuedBytes = 64 << 10
	// An entry counts as in transit for transitTimePerByte, a rate of 33 KB/s, and for at most maxTransitTime.
	transitTimePerByte = 30 * time.Microsecond
	maxTransitTime     = time.Minute
	// After an entry that took minSlowEntryLatency, as on disks with slow syncs, the next counts as in transit for slowEntryFactor
	// times that latency: it may wait for a sync in progress and then for its own. Below that, no sender's timeout is in reach.
	minSlowEntryLatency = time.Second
	slowEntryFactor     = 2
)

// replicationProgress measures how fast the entries of a leader are committed and applied.
type replicationProgress struct {
	recentBytes float64 // A moving average of the bytes per maxProposalDelay.
	lastEntryAt time.Duration
	// lastEntryLatency is the time from takeEntry to the application of the latest entry.
	lastEntryLatency time.Duration
	// oldestSince is the time since which the oldest entry in flight has been the oldest.
	oldestSince       time.Duration
	isReportScheduled bool
}

func (p *replicationProgress) recordEntry(entry *proposal, now time.Duration) {
	elapsed := float64(max(now-p.lastEntryAt, 1)) / float64(maxProposalDelay)
	weight := -math.Expm1(-elapsed)
	p.recentBytes += weight * (float64(entry.dataSize)/elapsed - p.recentBytes)
	p.lastEntryAt, p.oldestSince, p.lastEntryLatency = now, now, now-entry.takenAt
}

func (p *replicationProgress) getQueueLimit() int {
	return int(min(max(p.recentBytes, minQueuedBytes), maxQueuedBytes))
}

// slowEntry is the immutable record of an entry that took minSlowEntryLatency or more.
type slowEntry struct{ latency, appliedAt time.Duration }

func (l *leader) recordAppliedEntry(entry *proposal, now time.Duration) {
	p := &l.proposals.progress
	if p.recordEntry(entry, now); p.lastEntryLatency >= minSlowEntryLatency {
		l.config.Budgets.lastSlowEntry.Store(&slowEntry{p.lastEntryLatency, now})
	}
}

// getTransitTime returns the delay of entry that its size or a slow entry explains: the latest of this leader, or one that
// another leader of the node has just applied, since they share disks. A quorum that hangs after fast entries explains none.
func (l *leader) getTransitTime(entry *proposal) time.Duration {
	transitTime := time.Duration(entry.dataSize) * transitTimePerByte
	if latency := l.proposals.progress.lastEntryLatency; latency >= minSlowEntryLatency {
		transitTime = max(transitTime, slowEntryFactor*latency)
	}
	if slow := l.config.Budgets.lastSlowEntry.Load(); slow != nil && entry.takenAt < slow.appliedAt+slowEntryFactor*slow.latency {
		transitTime = max(transitTime, slowEntryFactor*slow.latency)
	}
	return min(transitTime, maxTransitTime)
}

// watchReplication follows each takeEntry that returns an entry.
func (l *leader) watchReplication() {
	q, now := &l.proposals, l.config.Loop.Now()
	if q.entries[q.inFlightCount-1].takenAt = now; q.inFlightCount == 1 {
		q.progress.oldestSince = now
	}
	if !q.progress.isReportScheduled {
		q.progress.isReportScheduled = true
		l.config.Loop.After(rpc.MaxWait, l.reportReplication)
	}
}

// reportReplication answers QUEUED to the requests that have long waited for an entry in transit. That restarts their timeouts.
func (l *leader) reportReplication() {
	q, now := &l.proposals, l.config.Loop.Now()
	if !l.isCurrent() || q.inFlightCount == 0 {
		q.progress.isReportScheduled = false
		return
	}
	l.config.Loop.After(rpc.MaxWait, l.reportReplication)
	if now-q.progress.oldestSince >= l.getTransitTime(q.entries[0]) {
		return
	}
	failure := rpc.Errorf(wire.ErrorCode_QUEUED, "shard %d is replicating an entry of %d bytes, and its last entry took %v",
		l.config.Group, q.entries[0].dataSize, q.progress.lastEntryLatency.Round(time.Millisecond))
	for _, waiter := range l.listCommandWaiters() {
		if now >= waiter.deadline {
			waiter.Fail(failure)
		}
	}
}
