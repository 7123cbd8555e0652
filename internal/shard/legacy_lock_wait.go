package shard

import (
	"time"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/wire"
)

// A client of cluster version 5 cannot tell a request that waits for a lock from one in a backlog,
// and starts no other transaction until the leader reports the difference. Later clients need no
// such report. See journal/bug-lock-waiters-fill-the-window.md.

const (
	// lockWaitReportDelay exceeds most waits for a commit in progress, which therefore cost no
	// second response.
	lockWaitReportDelay = 25 * time.Millisecond
	// lastingLockIntervalCount is the age of a lasting lock, in status intervals, which grow in an
	// overloaded cluster.
	lastingLockIntervalCount = 2
)

// reportLockWaits answers QUEUED once to each request that has waited lockWaitReportDelay for a
// lock of holder. No other report to a request with a body is due before its deadline.
//
// A prewrite or validation is reported only if holder is lasting, because the writers of a
// contended key are load.
func (l *leader) reportLockWaits(holder *preparedTxn) {
	if l.ClusterVersion() >= clusterversion.Version6 {
		return
	}
	now, isLasting := l.config.Loop.Now(), l.isLasting(holder)
	for index := range holder.Leader.waiters {
		r := &holder.Leader.waiters[index]
		isReportable := isLasting || r.Request.GetRead() != nil || r.Request.GetScan() != nil
		if isReportable && r.lockWaitReportAt != 0 && r.lockWaitReportAt <= now && now < r.deadline {
			r.lockWaitReportAt = r.deadline
			r.Fail(&wire.Error{Code: wire.ErrorCode_QUEUED, IsLockWait: true})
		}
	}
}

// isLasting reports whether holder has been undecided for longer than a commit in progress, at the
// current load.
func (l *leader) isLasting(holder *preparedTxn) bool {
	age := l.config.Loop.Now() - holder.CreatedAt
	return holder.Release() == nil && age >= lastingLockIntervalCount*l.resolver.StatusInterval()
}
