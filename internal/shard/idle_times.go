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
func (t *preparedTxn) getInheritedTTL() time.Duration {
	return max(t.getTTL()-time.Duration(t.idleMs)*time.Millisecond, min(t.getTTL(), minInheritedTTL))
}

// proposeIdleTimes replicates the idle times that are due.
func (l *leader) proposeIdleTimes() {
	var due []*wire.LockIdleTime
	now := l.config.Loop.Now()
	for _, txn := range l.locks.txns {
		if txn.getTTL() <= minInheritedTTL || txn.isDeciding || now < txn.ttlStartedAt+txn.idleInterval {
			continue
		}
		txn.idleInterval, txn.hasIdleTime = 2*(now-txn.ttlStartedAt), true
		idleTime := txn.getTTL() - max(0, txn.expiresAt-now)
		due = append(due, &wire.LockIdleTime{StartTs: txn.prewrite.StartTs, IdleMs: uint32(idleTime.Milliseconds())})
	}
	l.replicateIdleTimes(due)
}

func (l *leader) replicateIdleTimes(idleTimes []*wire.LockIdleTime) {
	if len(idleTimes) > 0 {
		l.propose(&wire.ShardCommand{IdleTimes: idleTimes}, newInternalRequest(new(wire.Request)))
	}
}

func (s *Shard) applyIdleTimes(idleTimes []*wire.LockIdleTime) {
	for _, idleTime := range idleTimes {
		if txn := s.locks.getTxn(idleTime.StartTs); txn != nil {
			txn.idleMs = idleTime.IdleMs
		}
	}
}

func (s *Shard) listIdleTimes() (idleTimes []*wire.LockIdleTime) {
	for _, txn := range s.locks.txns {
		if txn.idleMs > 0 {
			idleTimes = append(idleTimes, &wire.LockIdleTime{StartTs: txn.prewrite.StartTs, IdleMs: txn.idleMs})
		}
	}
	return idleTimes
}
