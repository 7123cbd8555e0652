package shard

import (
	"time"

	"github.com/primakv/primakv/internal/wire"
)

// Only the leader gets heartbeats. It replicates the time for which a lock has had none, so that leader changes
// within the TTL do not keep the lock of a dead client forever.

const (
	// minInheritedTTL is the time that a new leader leaves a coordinator to find it, unless the TTL is shorter.
	// It is the highest adaptive TTL, so ordinary commits replicate no idle time.
	minInheritedTTL = 2 * time.Second
	// firstIdleInterval is the delay of the first command for a lock. The delay then doubles, so
	// the log has at least half of the idle time of each term.
	firstIdleInterval = time.Second
)

// getInheritedTTL returns the time after which the lock expires on a new leader.
func getInheritedTTL(t *preparedTxn) time.Duration {
	return max(t.TTL()-time.Duration(t.IdleMs)*time.Millisecond, min(t.TTL(), minInheritedTTL))
}

// proposeIdleTimes replicates the idle times that are due.
func (l *leader) proposeIdleTimes() {
	var due []*wire.LockIdleTime
	now := l.config.Loop.Now()
	for _, txn := range l.locks.Txns() {
		if txn.TTL() <= minInheritedTTL || txn.Leader.isDeciding || now < txn.Leader.ttlStartedAt+txn.Leader.idleInterval {
			continue
		}
		txn.Leader.idleInterval, txn.Leader.hasIdleTime = 2*(now-txn.Leader.ttlStartedAt), true
		idleTime := txn.TTL() - max(0, txn.Leader.expiresAt-now)
		due = append(due, &wire.LockIdleTime{StartTs: txn.Prewrite.StartTs, IdleMs: uint32(idleTime.Milliseconds())})
	}
	l.replicateIdleTimes(due)
}

func (l *leader) replicateIdleTimes(idleTimes []*wire.LockIdleTime) {
	if len(idleTimes) > 0 {
		l.propose(&wire.ShardCommand{IdleTimes: idleTimes}, newInternalRequest(new(wire.Request)))
	}
}
