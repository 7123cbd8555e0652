package coordinator

import (
	"bytes"
	"maps"
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// This file chooses and acquires the turns on scanned ranges, in which each conflict may be on another key.

// minHeadRangeAttempt is the RetryState.Attempt from which a failed deletion of a range's first entry takes a turn on
// that range. The queues of its start and of the conflict's key suffice for most, and stop no producer.
const minHeadRangeAttempt = 4

// listScannedRanges returns the ranges in which a write can make t fail. They are ascending and not adjacent.
func (t *Txn) listScannedRanges() (merged []KeyRange) {
	if t.options.SnapshotIsolation {
		return nil
	}
	ranges := make([]KeyRange, len(t.ranges))
	for index, scanned := range t.ranges {
		ranges[index] = scanned.getConsumed()
	}
	slices.SortFunc(ranges, func(a, b KeyRange) int { return bytes.Compare(a.Start, b.Start) })
	for _, next := range ranges {
		if last := len(merged) - 1; last < 0 || !merged[last].touches(next) {
			merged = append(merged, next)
		} else if next.endsAfter(merged[last]) {
			merged[last].End = next.End
		}
	}
	return merged
}

// touches reports whether r and other overlap or are adjacent.
func (r KeyRange) touches(other KeyRange) bool {
	return (len(r.End) == 0 || bytes.Compare(other.Start, r.End) <= 0) && (len(other.End) == 0 || bytes.Compare(r.Start, other.End) <= 0)
}

// chooseRetryRanges returns RetryState.Ranges after a conflict on conflictKey: the scanned ranges that have conflicted so far.
func (t *Txn) chooseRetryRanges(conflictKey []byte) (ranges []KeyRange) {
	if !t.needsAllTurns() || t.findDeletedHead() != nil && t.options.Retry.Attempt < minHeadRangeAttempt {
		return nil
	}
	for _, scanned := range t.listScannedRanges() {
		if index := slices.IndexFunc(t.options.Retry.Ranges, scanned.touches); index >= 0 {
			ranges = append(ranges, t.options.Retry.Ranges[index].extendTo(scanned).clone())
		} else if scanned.contains(aliasString(conflictKey)) {
			ranges = append(ranges, scanned.clone())
		}
	}
	return ranges[:min(len(ranges), rpc.MaxOtherKeyCount)]
}

// extendTo returns a range that contains r and next. A bound that has moved outward, such as the current time or
// the last key of a limited scan, will move again, so the result covers the common prefix of its two values.
// The end of a prefix of next.Start stays as it is, because the keys above it belong to other tenants or shards.
func (r KeyRange) extendTo(next KeyRange) KeyRange {
	if bytes.Compare(next.Start, r.Start) < 0 {
		if r.Start = getCommonPrefix(r.Start, next.Start); len(r.Start) == 0 {
			r.Start = next.Start
		}
	}
	if next.endsAfter(r) {
		if r.End = keyspace.PrefixEnd(getCommonPrefix(r.End, next.End)); len(r.End) == 0 || next.endsWithPrefixOfStart() {
			r.End = next.End
		}
	}
	return r
}

// endsWithPrefixOfStart reports whether r.End is the PrefixEnd of a prefix of r.Start.
func (r KeyRange) endsWithPrefixOfStart() bool {
	return len(r.End) <= len(r.Start) && bytes.Equal(r.End, keyspace.PrefixEnd(r.Start[:len(r.End)]))
}

func getCommonPrefix(a, b []byte) []byte {
	size := 0
	for size < min(len(a), len(b)) && a[size] == b[size] {
		size++
	}
	return a[:size]
}

// groupRangesByShard returns the ranges that can hold keys of each shard.
func (c *Coordinator) groupRangesByShard(ranges []KeyRange) map[keyspace.GroupID][]*wire.KeyRange {
	byShard := map[keyspace.GroupID][]*wire.KeyRange{}
	for _, keyRange := range ranges {
		for shard, last := c.locateRange(keyRange); shard <= last; shard++ {
			byShard[shard] = append(byShard[shard], &wire.KeyRange{Start: keyRange.Start, End: keyRange.End})
		}
	}
	return byShard
}

// acquireRangeTurns follows the turns of keys, and waits for no other turn. The lowest shard decides whether the ranges get a
// turn now, because one on only some shards would delay their writers in vain. The attempt also starts if a shard refuses.
func (t *Txn) acquireRangeTurns(done func(error)) {
	c := t.coordinator
	byShard := c.groupRangesByShard(t.options.Retry.Ranges)
	shards := slices.Sorted(maps.Keys(byShard))
	if len(t.turn.heldKeys) == 0 {
		t.turn.firstGrantAt = c.loop.Now()
	}
	t.turn.holdsRanges = true
	pendingCount := 1
	countResponse := func(*wire.Response) {
		if pendingCount--; pendingCount > 0 {
			return
		}
		// An earlier release may have overtaken these requests.
		t.turn.holdsRanges, t.turn.ageAtLastGrant = true, c.loop.Now()-t.turn.firstGrantAt
		if t.isReleased {
			t.failStart(ErrClosed, done)
		} else {
			t.start(done)
		}
	}
	c.call(t.newRangeTurnRequest(shards[0], byShard[shards[0]], false), func(response *wire.Response) {
		if response.Error == nil && !t.isReleased {
			pendingCount += len(shards) - 1
			for _, shard := range shards[1:] {
				c.call(t.newRangeTurnRequest(shard, byShard[shard], true), countResponse)
			}
		}
		countResponse(response)
	})
}

func (t *Txn) newRangeTurnRequest(shard keyspace.GroupID, ranges []*wire.KeyRange, isGranted bool) *wire.Request {
	retry := t.options.Retry
	body := &wire.AcquireTurnRequest{
		Ranges: ranges, Ticket: retry.Ticket, Attempt: uint32(retry.Attempt), TimeoutMs: countMilliseconds(retry.getTurnTimeout()), IsGranted: isGranted,
	}
	return &wire.Request{Group: shard, Body: &wire.Request_AcquireTurn{AcquireTurn: body}}
}

// announceTurnHolder lets the shards of the range turn of t, if it has one, recognize its requests that wait for locks.
func (t *Txn) announceTurnHolder(startTS keyspace.Timestamp) {
	if !t.turn.holdsRanges {
		return
	}
	c, retry := t.coordinator, t.options.Retry
	for _, shard := range slices.Sorted(maps.Keys(c.groupRangesByShard(retry.Ranges))) {
		body := &wire.SetTurnHolderRequest{Ticket: retry.Ticket, Attempt: uint32(retry.Attempt), StartTs: startTS}
		c.router.Send(&wire.Request{Group: shard, Body: &wire.Request_SetTurnHolder{SetTurnHolder: body}})
	}
}

func (c *Coordinator) sendRangeReleases(retry RetryState) {
	for _, shard := range slices.Sorted(maps.Keys(c.groupRangesByShard(retry.Ranges))) {
		body := &wire.ReleaseTurnRequest{Ticket: retry.Ticket, Attempt: uint32(retry.Attempt)}
		c.router.Send(&wire.Request{Group: shard, Body: &wire.Request_ReleaseTurn{ReleaseTurn: body}})
	}
}
