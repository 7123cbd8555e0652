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
)

// replicationProgress measures how fast the entries of a leader are committed and applied.
type replicationProgress struct {
	recentBytes float64 // A moving average of the bytes per maxProposalDelay.
	lastEntryAt time.Duration
	// oldestSince is the time since which the oldest entry in flight has been the oldest.
	oldestSince       time.Duration
	isReportScheduled bool
}

func (p *replicationProgress) recordEntry(size int, now time.Duration) {
	elapsed := float64(max(now-p.lastEntryAt, 1)) / float64(maxProposalDelay)
	weight := -math.Expm1(-elapsed)
	p.recentBytes += weight * (float64(size)/elapsed - p.recentBytes)
	p.lastEntryAt, p.oldestSince = now, now
}

func (p *replicationProgress) getQueueLimit() int {
	return int(min(max(p.recentBytes, minQueuedBytes), maxQueuedBytes))
}

func getTransitTime(entry *proposal) time.Duration {
	return min(time.Duration(entry.dataSize)*transitTimePerByte, maxTransitTime)
}

// watchReplication follows each takeEntry that returns an entry.
func (l *leader) watchReplication() {
	q := &l.proposals
	if q.inFlightCount == 1 {
		q.progress.oldestSince = l.config.Loop.Now()
	}
	if !q.progress.isReportScheduled && getTransitTime(q.entries[q.inFlightCount-1]) > rpc.MaxWait {
		q.progress.isReportScheduled = true
		l.config.Loop.After(rpc.MaxWait, l.reportReplication)
	}
}

// reportReplication answers QUEUED to the requests that have long waited for an entry whose size explains the delay.
// That restarts their timeouts.
func (l *leader) reportReplication() {
	q, now := &l.proposals, l.config.Loop.Now()
	if !l.isCurrent() || q.inFlightCount == 0 {
		q.progress.isReportScheduled = false
		return
	}
	l.config.Loop.After(rpc.MaxWait, l.reportReplication)
	if now-q.progress.oldestSince >= getTransitTime(q.entries[0]) {
		return
	}
	failure := rpc.Errorf(wire.ErrorCode_QUEUED, "shard %d is replicating an entry of %d bytes", l.config.Group, q.entries[0].dataSize)
	for _, entry := range q.entries {
		for _, origin := range entry.origins {
			if now >= origin.deadline {
				origin.Fail(failure)
			}
		}
	}
}
