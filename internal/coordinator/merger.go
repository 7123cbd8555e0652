package coordinator

import (
	"slices"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

// Pages start small, because the caller may stop early, and double up to maxPageSize.
const (
	firstPageSize = 32
	maxPageSize   = 4096
)

// shardMerger merges the pages of a range from all its shards in scan order.
type shardMerger struct {
	txn     *Txn
	options ScanOptions
	ready   []*shardCursor // Invariant: each has an entry, and they are ordered by it.
	drained []*shardCursor // These need another page before the merge can continue.
}

type shardCursor struct {
	shard     keyspace.GroupID
	entries   []*wire.KeyValue
	remainder *wire.KeyRange // Nil after the last page.
	pageSize  int
	node      listNode[wire.Request]
}

// locateRange returns the lowest and the highest of the shards that can hold keys of keyRange.
func (c *Coordinator) locateRange(keyRange KeyRange) (first, last keyspace.GroupID) {
	if shard, ok := keyspace.LocateRange(keyRange.Start, keyRange.End, c.shardCount); ok {
		return shard, shard
	}
	return 1, keyspace.GroupID(c.shardCount)
}

func (m *shardMerger) open(txn *Txn, keyRange KeyRange, options ScanOptions) {
	m.txn, m.options = txn, options
	first, last := txn.coordinator.locateRange(keyRange)
	pageSize := min(max(firstPageSize, options.Limit/int(last-first+1)), maxPageSize)
	whole := &wire.KeyRange{Start: keyRange.Start, End: keyRange.End}
	for shard := first; shard <= last; shard++ {
		m.drained = append(m.drained, &shardCursor{shard: shard, remainder: whole, pageSize: pageSize})
	}
}

func (m *shardMerger) needsFetch() bool { return len(m.drained) > 0 }

// peek returns the next entry, or nil at the end. It requires that needsFetch is false.
func (m *shardMerger) peek() *wire.KeyValue {
	if len(m.ready) == 0 {
		return nil
	}
	return m.ready[0].entries[0]
}

func (m *shardMerger) advance() {
	cursor := m.ready[0]
	cursor.entries = cursor.entries[1:]
	m.ready = slices.Delete(m.ready, 0, 1)
	m.insert(cursor)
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

// fetch requests at most limit entries for each drained cursor. A limit of 0 means a full page.
func (m *shardMerger) fetch(limit int, done func(error)) {
	cursors := m.drained
	m.drained = nil
	pages := &join{pendingCount: len(cursors), done: done}
	m.txn.coordinator.loop.Post(func() {
		for _, cursor := range cursors {
			m.fetchPage(cursor, limit, pages)
		}
	})
}

func (m *shardMerger) fetchPage(cursor *shardCursor, limit int, pages *join) {
	if limit == 0 || limit > cursor.pageSize {
		limit = cursor.pageSize
	}
	cursor.pageSize = min(2*cursor.pageSize, maxPageSize)
	body := &wire.ScanRequest{
		Ts: m.txn.id.StartTS, Range: cursor.remainder, Limit: uint32(limit),
		Reverse: m.options.Reverse, KeysOnly: m.options.KeysOnly, SkipLocked: m.options.SkipLocked,
	}
	request, node := &wire.Request{Group: cursor.shard, Body: &wire.Request_Scan{Scan: body}}, &cursor.node
	if !m.options.SkipLocked { // Otherwise the response is needed to release the reservations.
		m.txn.pendingReads.pushBack(node, request)
	}
	m.txn.callUnlessCongested(request, func(response *wire.Response) {
		m.txn.pendingReads.remove(node)
		cursor.entries, cursor.remainder = response.GetScan().GetEntries(), response.GetScan().GetRemainder()
		if m.options.SkipLocked {
			m.txn.recordReservations(cursor.entries)
		}
		m.insert(cursor)
		pages.complete(m.txn.coordinator.convertError(cursor.shard, response.Error))
	})
}
