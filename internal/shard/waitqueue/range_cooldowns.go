package waitqueue

import (
	"slices"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// A LoopTable bounds the rate of the inferred entries of one key, but loops on different keys may scan the same range.
// That range therefore has its own bound, which is the same.

// rangeCooldown keeps the inferred entries of other priorities from holding a range that overlaps span.
type rangeCooldown struct {
	span     *wire.Span
	priority keyspace.Timestamp
	endsAt   time.Duration
}

// applyCooldowns deletes from the inferred entry acquire the ranges that have a cooldown, and the keys that it only reads
// there. Its other keys suffice if nobody writes in those ranges. Each remaining range gets a cooldown.
func (q *Queue[W]) applyCooldowns(acquire *wire.AcquireSpansRequest, now time.Duration) {
	q.cooldowns = slices.DeleteFunc(q.cooldowns, func(c rangeCooldown) bool { return c.endsAt <= now })
	var refused []*wire.Span
	for _, span := range acquire.Spans {
		// An extension has the priority of its first entry.
		isBlocking := func(c rangeCooldown) bool { return c.priority != acquire.Priority && haveOverlap(c.span, span) }
		if span.Range != nil && slices.ContainsFunc(q.cooldowns, isBlocking) {
			refused = append(refused, span)
		}
	}
	acquire.Spans = slices.DeleteFunc(acquire.Spans, func(span *wire.Span) bool {
		return span.Mode == wire.SpanMode_SPAN_MODE_READ && slices.ContainsFunc(refused, func(other *wire.Span) bool { return haveOverlap(other, span) })
	})
	// RecordConflict has started the key's interval MinDelayMs before the entry.
	endsAt := now + min(starvationFactor*getEntryDuration(acquire.Loop), maxEntryInterval) - time.Duration(acquire.Loop.MinDelayMs)*time.Millisecond
	for _, span := range acquire.Spans {
		if span.Range != nil {
			q.cooldowns = append(q.cooldowns, rangeCooldown{span, acquire.Priority, endsAt})
		}
	}
	q.cooldowns = slices.Delete(q.cooldowns, 0, max(len(q.cooldowns)-maxRangeCount, 0))
}

// shortenCooldowns bounds the cooldowns of the inferred entry with priority by the time for which it has existed.
func (q *Queue[W]) shortenCooldowns(priority keyspace.Timestamp, addedAt, now time.Duration) {
	for index, c := range q.cooldowns {
		if c.priority == priority {
			q.cooldowns[index].endsAt = min(c.endsAt, addedAt+starvationFactor*(now-addedAt))
		}
	}
}
