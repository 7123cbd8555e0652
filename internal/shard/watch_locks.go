package shard

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tidwall/btree"
	"github.com/zeebo/xxh3"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

const (
	// After visiting maxDigestVisitCount transactions, checkLockDigests yields for digestCheckPause.
	maxDigestVisitCount = 32 << 10
	digestCheckPause    = time.Millisecond
	// holderCacheBytesPerTxn bounds a lockHolderCache, apart from its latest entry.
	holderCacheBytesPerTxn = 256
	// holderCacheEntryOverhead is about the size of an entry without its bounds and holders.
	holderCacheEntryOverhead = 128
)

// lockHolders lists the undecided transactions that hold a lock in one range.
type lockHolders struct {
	startTimestamps []keyspace.Timestamp // Ascending.
	digests         []uint64             // digests[count] covers the first count transactions.
}

// getDigest returns wire.ReadResponse.LockDigest for ts. It does not depend on the leader, except for the outcomes that it knows.
func (h lockHolders) getDigest(ts keyspace.Timestamp) uint64 {
	count, _ := slices.BinarySearch(h.startTimestamps, ts)
	return h.digests[count]
}

// lockHolderCache lets the watches of one range share one pass over the transactions.
type lockHolderCache struct {
	byBounds  map[[2]string]lockHolders
	byteCount int
}

// findHolders returns the holders of [start, end), and the number of transactions that it has visited. An empty end means no upper bound.
func (t *lockTable) findHolders(start, end string) (holders lockHolders, visitCount int) {
	cache, bounds := &t.holderCache, [2]string{start, end}
	if cached, exists := cache.byBounds[bounds]; exists {
		return cached, 0
	}
	startKey, endKey := []byte(start), []byte(end)
	for _, txn := range t.txns {
		if txn.release == nil && hasMutationInRange(txn.prewrite.Mutations, startKey, endKey) {
			holders.startTimestamps = append(holders.startTimestamps, txn.prewrite.StartTs)
		}
	}
	slices.Sort(holders.startTimestamps)
	holders.digests = make([]uint64, len(holders.startTimestamps)+1)
	var encoded [8]byte
	for index, startTS := range holders.startTimestamps {
		binary.LittleEndian.PutUint64(encoded[:], startTS)
		holders.digests[index+1] = holders.digests[index] ^ xxh3.Hash(encoded[:])
	}
	if cache.byteCount == 0 || cache.byteCount > holderCacheBytesPerTxn*len(t.txns) {
		*cache = lockHolderCache{byBounds: map[[2]string]lockHolders{}}
	}
	cache.byBounds[bounds] = holders
	cache.byteCount += holderCacheEntryOverhead + len(start) + len(end) + 8*(cap(holders.startTimestamps)+len(holders.digests))
	return holders, len(t.txns)
}

// hashLockHolders returns wire.ReadResponse.LockDigest for keyRange and ts.
func (l *leader) hashLockHolders(keyRange *wire.KeyRange, ts keyspace.Timestamp) uint64 {
	holders, _ := l.locks.findHolders(string(keyRange.GetStart()), string(keyRange.GetEnd()))
	return holders.getDigest(ts)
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
		holders, visitCount := l.locks.findHolders(w.watched.start, w.watched.end)
		queue.visitCount += visitCount
		if holders.getDigest(w.afterTS) == w.lockDigest {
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
