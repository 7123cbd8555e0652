package watch

import (
	"time"

	"github.com/tidwall/btree"
)

const (
	// After visiting maxDigestVisitCount transactions, checkLockDigests yields for digestCheckPause.
	maxDigestVisitCount = 32 << 10
	digestCheckPause    = time.Millisecond
)

// digestCheckQueue holds the waiting watches whose lockDigest is not checked yet. A late check misses no
// commit, because a decided transaction does not become a holder again.
type digestCheckQueue struct {
	pending    btree.Map[uint64, *watch] // By order.
	visitCount int                       // Since the last pause.
	isPaused   bool
}

// checkLockDigests fires each pending watch whose digest has changed.
func (t *Table) checkLockDigests() {
	queue := &t.digestChecks
	for queue.pending.Len() > 0 && queue.visitCount < maxDigestVisitCount {
		_, w, _ := queue.pending.PopMin()
		digest, visitCount := t.source.HashLockHolders(w.watched.start, w.watched.end, w.afterTS)
		queue.visitCount += visitCount
		if digest == w.lockDigest {
			w.lockDigest = 0
		} else {
			t.fireWatch(w)
			t.removeWatch(w)
		}
	}
	if queue.pending.Len() > 0 && !queue.isPaused {
		queue.isPaused = true
		t.loop.After(digestCheckPause, func() {
			if queue.isPaused, queue.visitCount = false, 0; !t.isClosed {
				t.checkLockDigests()
			}
		})
	}
}
