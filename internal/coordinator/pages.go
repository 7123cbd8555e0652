package coordinator

import (
	"cmp"

	"github.com/primakv/primakv/internal/wire"
)

// pageReader is the reader of one page for each of some cursors of a shardMerger.
type pageReader struct {
	merger *shardMerger
	pages  []page
	round  readRound
}

type page struct {
	cursor   *shardCursor
	limit    int
	node     listNode[wire.Request]
	response *wire.ScanResponse
	// isNeeded means that the page's first entry is the next of the scan.
	isNeeded bool
	isResent bool // Only with SkipLocked: the router has sent several copies of the request.
}

// fetchPages continues each of cursors by at most limit entries, unless it is 0.
func (m *shardMerger) fetchPages(cursors []*shardCursor, limit int, done func(error)) {
	r := &pageReader{merger: m, pages: make([]page, len(cursors))}
	for index, cursor := range cursors {
		r.pages[index] = page{cursor: cursor, limit: min(cmp.Or(limit, cursor.pageSize), cursor.pageSize), isNeeded: cursor.hasPlaceholder}
	}
	r.round = m.txn.newReadRound(r, func(err error) {
		for index := 0; index < len(r.pages) && err == nil; index++ {
			m.addPage(&r.pages[index])
		}
		done(err)
	})
	m.txn.coordinator.loop.Post(r.round.start)
}

func (r *pageReader) findBottleneck(b bottleneck) bottleneck {
	for index := range r.pages {
		r.merger.txn.updateBottleneck(&b, r.pages[index].cursor.shard)
	}
	return b
}

func (r *pageReader) canReadEarly() bool {
	return r.merger.options.SkipLocked && len(r.pages) == 1 && r.pages[0].limit <= maxEarlyKeyCount
}

func (r *pageReader) countItems() int { return len(r.pages[0].response.GetEntries()) }

func (r *pageReader) listItems() []readItem {
	items := make([]readItem, r.countItems())
	for index, entry := range r.pages[0].response.GetEntries() {
		items[index] = readItem{key: entry.Key, value: &wire.Value{Value: entry.Value, Found: true}, isKeyOnly: r.merger.options.KeysOnly}
	}
	return items
}

func (r *pageReader) sendRequests() (shardCount int) {
	for index := range r.pages {
		r.fetchPage(&r.pages[index])
	}
	return len(r.pages)
}

func (r *pageReader) fetchPage(p *page) {
	t, options := r.merger.txn, r.merger.options
	body := &wire.ScanRequest{
		Ts: r.round.ts, SinceTs: r.round.sinceTS, Range: p.cursor.remainder, Limit: uint32(p.limit),
		Reverse: options.Reverse, KeysOnly: options.KeysOnly, SkipLocked: options.SkipLocked, Priority: t.queue.priority,
		MaxSize: r.merger.getMaxPageSize(), NeedsFirstEntry: p.isNeeded,
		ReportsLock: r.merger.reportsLocks || t.load.readMemory != nil && !t.load.readMemory.MayWaitForLock(),
	}
	request := &wire.Request{Group: p.cursor.shard, Body: &wire.Request_Scan{Scan: body}}
	if options.SkipLocked { // It is never cancelled, since the response is needed to release the reservations.
		body.Owner = t.getReservationOwner()
	} else {
		t.pendingReads.pushBack(&p.node, request)
	}
	t.suspendStepIfUnreachable(p.cursor.shard)
	t.coordinator.call(request, func(response *wire.Response) {
		t.suspendStepIfUnreachable(p.cursor.shard)
		t.pendingReads.remove(&p.node)
		if p.isResent && response.Error == nil || response.GetScan().GetIsResent() {
			t.recordResentScan(p.cursor.shard)
		}
		page, memoryErr := t.retainPage(response.GetScan())
		if options.SkipLocked {
			t.recordReservations(page.GetEntries())
			t.scheduleConfirmation(p.cursor.shard, page)
		}
		if memoryErr == nil {
			p.response = page
		}
		r.round.recordValidity(page.GetValidity())
		r.round.complete(cmp.Or(convertError(p.cursor.shard, response.Error), memoryErr))
	})
	if options.SkipLocked {
		t.coordinator.router.NotifyOnResend(request, func() { p.isResent = true })
	}
}
