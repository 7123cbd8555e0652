package coordinator

import (
	"math"
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// Pages start small, because the caller may stop early, and double up to maxPageSize.
const (
	firstPageSize = 32
	maxPageSize   = 4096
	// pageSlack covers the tail of a small share of a limit, which is not normally distributed.
	pageSlack = 4
)

// prefetchWidth is about the number of cache misses that a processor can have outstanding.
const prefetchWidth = 32

// shardMerger merges the pages of a range from all its shards in scan order.
type shardMerger struct {
	txn        *Txn
	options    ScanOptions
	ready      []*shardCursor // Invariant: each has an entry, and they are ordered by it.
	drained    []*shardCursor // These need another page before the merge can continue.
	isQueued   bool           // See wire.ScanResponse.
	shardCount int            // Of the range.
	// reportsLocks is set by Scan.ReportLocks.
	reportsLocks bool

	prefetchSum byte // Keeps the compiler from removing the loads of prefetchKeys.
}

type shardCursor struct {
	shard          keyspace.GroupID
	entries        []*wire.KeyValue
	remainder      *wire.KeyRange // Nil after the last page.
	pageSize       int
	lastPageLength int
	// hasPlaceholder means that the last of entries has only a key, at which remainder starts. See wire.ScanResponse.NextKey.
	hasPlaceholder bool
}

// locateRange returns the lowest and the highest of the shards that can hold keys of keyRange.
func (c *Coordinator) locateRange(keyRange KeyRange) (first, last keyspace.GroupID) {
	return keyspace.LocateShards(keyRange.Start, keyRange.End, c.shardCount)
}

func (m *shardMerger) open(txn *Txn, keyRange KeyRange, options ScanOptions) {
	m.txn, m.options = txn, options
	first, last := txn.coordinator.locateRange(keyRange)
	m.shardCount = int(last - first + 1)
	pageSize := chooseFirstPageSize(options.Limit, m.shardCount)
	whole := &wire.KeyRange{Start: keyRange.Start, End: keyRange.End}
	for shard := first; shard <= last; shard++ {
		m.drained = append(m.drained, &shardCursor{shard: shard, remainder: whole, pageSize: pageSize})
	}
}

// chooseFirstPageSize allows three standard deviations above a shard's share of limit, so that a
// scan of hashed keys rarely needs a second round trip. A limit of 0 means none.
func chooseFirstPageSize(limit, shardCount int) int {
	if limit == 0 {
		return firstPageSize
	}
	share := float64(limit) / float64(shardCount)
	return int(min(share+3*math.Sqrt(share)+pageSlack, maxPageSize))
}

func (m *shardMerger) needsFetch() bool { return len(m.drained) > 0 || m.isAtPlaceholder() }

func (m *shardMerger) isAtPlaceholder() bool {
	return len(m.ready) > 0 && m.ready[0].hasPlaceholder && len(m.ready[0].entries) == 1
}

// peek returns the next entry, or nil at the end. It requires that needsFetch is false.
func (m *shardMerger) peek() *wire.KeyValue {
	if len(m.ready) == 0 {
		return nil
	}
	return m.ready[0].entries[0]
}

func (m *shardMerger) advance() {
	cursor := m.ready[0]
	if cursor.entries = cursor.entries[1:]; len(cursor.entries)%prefetchWidth == 0 {
		m.prefetchKeys(cursor.entries[:min(len(cursor.entries), prefetchWidth)])
	}
	m.ready = slices.Delete(m.ready, 0, 1)
	m.insert(cursor)
}

// prefetchKeys overlaps the cache misses of entries, which another goroutine has decoded.
func (m *shardMerger) prefetchKeys(entries []*wire.KeyValue) {
	for _, entry := range entries {
		if len(entry.Key) > 0 {
			m.prefetchSum += entry.Key[len(entry.Key)-1]
		}
	}
}

func (m *shardMerger) insert(cursor *shardCursor) {
	switch {
	case len(cursor.entries) > 0:
		index, _ := slices.BinarySearchFunc(m.ready, cursor, func(a, b *shardCursor) int {
			return compareKeys(a.entries[0].Key, b.entries[0].Key, m.options.Reverse)
		})
		m.ready = slices.Insert(m.ready, index, cursor)
	case cursor.remainder != nil:
		m.drained = append(m.drained, cursor)
	}
}

// fetch requests a page for each cursor that is drained or soon will be: the shards of hashed keys
// drain at about the same time, and can then read in parallel. The caller needs at most limit more
// entries, unless it is 0.
func (m *shardMerger) fetch(limit int, done func(error)) {
	cursors := m.drained
	if m.drained = nil; len(cursors) == 0 && m.isAtPlaceholder() {
		m.ready[0].entries = nil
		cursors = append(cursors, m.ready[0])
		m.ready = slices.Delete(m.ready, 0, 1)
	}
	m.ready = slices.DeleteFunc(m.ready, func(cursor *shardCursor) bool {
		isLow := cursor.remainder != nil && 2*len(cursor.entries) < cursor.lastPageLength && !m.options.SkipLocked && !cursor.hasPlaceholder
		if isLow {
			cursors = append(cursors, cursor)
		}
		return isLow
	})
	m.fetchPages(cursors, limit, done)
}

// addPage continues p.cursor, which is neither ready nor drained.
func (m *shardMerger) addPage(p *page) {
	cursor, page := p.cursor, p.response
	entries := page.GetEntries()
	if cursor.hasPlaceholder = len(page.GetNextKey()) > 0; cursor.hasPlaceholder {
		entries = append(entries, &wire.KeyValue{Key: page.NextKey})
	}
	cursor.entries, cursor.remainder, cursor.lastPageLength = append(cursor.entries, entries...), page.GetRemainder(), len(entries)
	cursor.pageSize = min(2*cursor.pageSize, maxPageSize)
	m.isQueued = m.isQueued || page.GetQueued()
	if page.GetHasUnresolvedLock() {
		m.txn.queueScans.unresolvedPageCount.Add(1)
	}
	if page.GetHasUnconfirmedReservation() {
		m.txn.queueScans.unconfirmedPageCount.Add(1)
	}
	m.insert(cursor)
}
