package shard

import (
	"time"

	"github.com/tidwall/btree"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

const (
	// After visiting maxDigestVisitCount transactions, checkLockDigests yields for digestCheckPause.
	maxDigestVisitCount = 32 << 10
	digestCheckPause    = time.Millisecond
)

// hashLockHolders returns wire.ReadResponse.LockDigest for keyRange and ts.
func (l *leader) hashLockHolders(keyRange *wire.KeyRange, ts keyspace.Timestamp) uint64 {
	holders, _ := l.locks.FindHolders(string(keyRange.GetStart()), string(keyRange.GetEnd()))
	return holders.GetDigest(ts)
}

// digestCheckQueue holds the waiting watches whose lockDigest is not checked yet. A late check misses no
// commit, because a decided transaction does not become a holder again.
type digestCheckQueue struct {
	pending    btree.Map[uint64, *watch] // By order.
	visitCount int                       // Since the last pause.
	isPaused   bool
}

// checkLockDigests fires each pending watch whose digest has changed.
func (l *leader) checkLockDigests() {
	queue := &l.watches.digestChecks
	for queue.pending.Len() > 0 && queue.visitCount < maxDigestVisitCount {
		_, w, _ := queue.pending.PopMin()
		holders, visitCount := l.locks.FindHolders(w.watched.start, w.watched.end)
		queue.visitCount += visitCount
		if holders.GetDigest(w.afterTS) == w.lockDigest {
			w.lockDigest = 0
		} else {
			l.fireWatch(w)
			l.removeWatch(w)
		}
	}
	if queue.pending.Len() > 0 && !queue.isPaused {
		queue.isPaused = true
		l.config.Loop.After(digestCheckPause, func() {
			if queue.isPaused, queue.visitCount = false, 0; l.isCurrent() {
				l.checkLockDigests()
			}
		})
	}
}
