// Package waitqueue orders the transactions that contend for the keys of one shard.
//
// An attempt has one entry, with the spans that it will use and a priority: the start timestamp of its transaction's
// first attempt. There is one rule: a request waits while an entry of an older transaction has a conflicting span.
// Every shard uses the same order, so these waits form no cycle, and the oldest transaction waits for no entry.
//
// The queue is advisory: losing it costs conflicts, never correctness. It performs no I/O and reads no clock.
package waitqueue

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"time"
	"unsafe"

	"github.com/tidwall/btree"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

const (
	// maxSize bounds the memory of all spans, in bytes. Each counts spanOverhead besides its keys.
	maxSize      = 16 << 20
	spanOverhead = 384
	// maxRangeCount bounds the ranges of one mode, which are searched linearly.
	maxRangeCount = 256
)

// ModeCount is the number of values of wire.SpanMode. rpc.CheckSpans refuses any other.
const ModeCount = wire.SpanMode_SPAN_MODE_PERMIT + 1

// The reasons for which Add refuses an entry.
var (
	ErrSuperseded = errors.New("a later attempt has an entry")
	ErrFull       = errors.New("the wait queue is full")
	ErrLongWait   = errors.New("the expected wait exceeds max_wait_ms")
)

// Entry is the position of one attempt. W is the type of a waiting request.
type Entry[W any] struct {
	// Waiters are the requests that the entry blocks. The caller adds them, and dispatches them again after its removal.
	Waiters []W

	priority  keyspace.Timestamp
	attempt   uint32
	isGranted bool
	spans     []*wire.Span
	// holdTimeout is for how long the attempt may keep the spans after the grant.
	holdTimeout time.Duration
	addedAt     time.Duration
	expiresAt   time.Duration
	// endsAt is 0, or the time beyond which no heartbeat renews the permit of an attempt that has ended.
	endsAt    time.Duration
	inference *Inference // Nil unless the entry is inferred.
}

// claim is one span of an entry.
type claim[W any] struct {
	entry *Entry[W]
	span  *wire.Span
}

// claimList is in ascending order of priority.
type claimList[W any] []claim[W]

// claimTable has a list for each mode, so that a search skips the compatible claims.
type claimTable[W any] [ModeCount]claimList[W]

// keyQueue holds the claims on one key. Invariant: there is at least one.
type keyQueue[W any] struct {
	claims      claimTable[W]
	advancedAt  time.Duration // When the first claim of a mode was last removed.
	serviceTime time.Duration // The moving average of the time between two such removals.
}

// Queue holds the entries of one leader. The zero value is empty.
type Queue[W any] struct {
	entries    btree.Map[keyspace.Timestamp, *Entry[W]] // By priority.
	keys       btree.Map[string, *keyQueue[W]]
	ranges     claimTable[W]
	size       int
	inherited  map[keyspace.Timestamp]inheritedPriority // By start timestamp.
	inferences []*Inference
	cooldowns  []rangeCooldown
}

type inheritedPriority struct {
	priority  keyspace.Timestamp
	expiresAt time.Duration
}

// Len returns the number of entries.
func (q *Queue[W]) Len() int { return q.entries.Len() }

// IterateEntries yields the entries, oldest first. yield must not add or remove one.
func (q *Queue[W]) IterateEntries(yield func(*Entry[W]) bool) {
	q.entries.Scan(func(_ keyspace.Timestamp, entry *Entry[W]) bool { return yield(entry) })
}

// HasEntry reports whether the attempt has an entry.
func (q *Queue[W]) HasEntry(priority keyspace.Timestamp, attempt uint32) bool {
	entry, exists := q.entries.Get(priority)
	return exists && entry.attempt == attempt
}

// HasKey reports whether an entry names key, other than by a range.
func (q *Queue[W]) HasKey(key []byte) bool {
	_, exists := q.keys.Get(aliasKey(key))
	return exists
}

// Add creates the entry of acquire, whose spans it copies. A repeated call changes nothing. It returns the entry of an
// earlier attempt that it has removed, or nil, also with an error.
func (q *Queue[W]) Add(acquire *wire.AcquireSpansRequest, now time.Duration) (removed *Entry[W], err error) {
	if q.HasEntry(acquire.Priority, acquire.Attempt) {
		return nil, nil
	}
	removed = q.removeEntry(acquire.Priority, acquire.Attempt, now)
	if _, exists := q.entries.Get(acquire.Priority); exists {
		return nil, ErrSuperseded
	}
	for _, span := range acquire.Spans {
		if q.size >= maxSize || acquire.Loop != nil && len(q.inferences) >= maxInferredCount || span.Range != nil && len(q.ranges[span.Mode]) >= maxRangeCount {
			return removed, ErrFull
		}
		if acquire.MaxWaitMs != 0 && q.estimateWait(acquire.Priority, span.Key) > time.Duration(acquire.MaxWaitMs)*time.Millisecond {
			return removed, ErrLongWait
		}
	}
	if acquire = acquire.CloneVT(); acquire.Loop != nil {
		q.applyCooldowns(acquire, now)
	}
	entry := &Entry[W]{priority: acquire.Priority, attempt: acquire.Attempt, spans: acquire.Spans, addedAt: now, expiresAt: now + rpc.QueueEntryTTL}
	entry.holdTimeout = time.Duration(acquire.MaxLockAgeMs) * time.Millisecond
	if q.entries.Set(entry.priority, entry); acquire.Loop != nil {
		q.addInference(entry, acquire, removed)
	}
	for _, span := range entry.spans {
		if span.Range == nil && !q.HasKey(span.Key) {
			q.keys.Set(aliasKey(span.Key), &keyQueue[W]{advancedAt: now})
		}
		claims := q.getClaims(span)
		*claims = slices.Insert(*claims, claims.countOlder(entry.priority), claim[W]{entry, span})
		q.size += spanOverhead + span.SizeVT()
	}
	return removed, nil
}

// getClaims returns the list to which span belongs. A key must have one.
func (q *Queue[W]) getClaims(span *wire.Span) *claimList[W] {
	if span.Range != nil {
		return &q.ranges[span.Mode]
	}
	queue, _ := q.keys.Get(aliasKey(span.Key))
	return &queue.claims[span.Mode]
}

func (q *Queue[W]) estimateWait(priority keyspace.Timestamp, key []byte) time.Duration {
	queue, exists := q.keys.Get(aliasKey(key))
	if !exists {
		return 0
	}
	return time.Duration(queue.claims.countOlder(priority)) * queue.serviceTime
}

// Remove returns the entry that it has removed, or nil if there is none or it is that of a later attempt.
func (q *Queue[W]) Remove(priority keyspace.Timestamp, attempt uint32, now time.Duration) *Entry[W] {
	removed := q.removeEntry(priority, attempt, now)
	if removed == nil {
		q.shortenPermit(priority, attempt, now, now) // Add has refused the entry, or it was removed before.
	}
	return removed
}

// shortenPermit bounds the permit of an attempt, if it has one, by the time for which its entry has existed. The sender has
// requested the permit for the duration of the previous attempt, which may have stalled.
func (q *Queue[W]) shortenPermit(priority keyspace.Timestamp, attempt uint32, addedAt, now time.Duration) {
	if permit, exists := q.entries.Get(rpc.GetPermitPriority(priority, attempt)); exists && permit.attempt == attempt && permit.endsAt == 0 {
		permit.endsAt = addedAt + rpc.PermitFactor*(now-addedAt)
		permit.expiresAt = min(permit.expiresAt, permit.endsAt)
	}
}

func (q *Queue[W]) removeEntry(priority keyspace.Timestamp, attempt uint32, now time.Duration) *Entry[W] {
	entry, exists := q.entries.Get(priority)
	if !exists || entry.attempt > attempt {
		return nil
	}
	if q.entries.Delete(priority); entry.inference != nil {
		q.inferences = slices.DeleteFunc(q.inferences, func(other *Inference) bool { return other == entry.inference })
		q.shortenCooldowns(priority, entry.inference.addedAt, now)
	}
	q.shortenPermit(priority, entry.attempt, entry.addedAt, now)
	for _, span := range entry.spans {
		claims := q.getClaims(span)
		index := claims.countOlder(priority)
		*claims = slices.Delete(*claims, index, index+1)
		q.size -= spanOverhead + span.SizeVT()
		if span.Range == nil && index == 0 {
			q.recordAdvance(aliasKey(span.Key), now)
		}
	}
	return entry
}

// recordAdvance follows the removal of a first claim on key. It bounds the sample, so that one slow or dead holder
// causes no refusals.
func (q *Queue[W]) recordAdvance(key string, now time.Duration) {
	queue, _ := q.keys.Get(key)
	sample := min(now-queue.advancedAt, 2*queue.serviceTime+time.Millisecond)
	queue.advancedAt, queue.serviceTime = now, queue.serviceTime+(sample-queue.serviceTime)/16
	if !slices.ContainsFunc(queue.claims[:], func(claims claimList[W]) bool { return len(claims) > 0 }) {
		q.keys.Delete(key)
	}
}

// Renew restarts the TTL of the entry with priority, if there is one.
func (q *Queue[W]) Renew(priority keyspace.Timestamp, now time.Duration) {
	if entry, exists := q.entries.Get(priority); exists {
		entry.expiresAt = min(now+rpc.QueueEntryTTL, cmp.Or(entry.endsAt, math.MaxInt64))
	}
}

// RemoveExpired removes the entries and the inherited priorities whose TTL has elapsed, and returns those entries.
func (q *Queue[W]) RemoveExpired(now time.Duration) (expired []*Entry[W]) {
	maps.DeleteFunc(q.inherited, func(_ keyspace.Timestamp, inherited inheritedPriority) bool { return inherited.expiresAt <= now })
	for entry := range q.IterateEntries {
		if entry.expiresAt <= now {
			expired = append(expired, entry)
		}
	}
	for _, entry := range expired {
		q.Remove(entry.priority, entry.attempt, now)
	}
	return expired
}

// FindBlocker returns the youngest entry that is older than priority and conflicts with span, or nil. A removal therefore
// wakes only its successors.
func (q *Queue[W]) FindBlocker(priority keyspace.Timestamp, span *wire.Span) *Entry[W] {
	blocker := q.ranges.findBlocker(priority, span, nil)
	if span.Range != nil {
		q.keys.Ascend(aliasKey(span.Range.Start), func(key string, queue *keyQueue[W]) bool {
			if len(span.Range.End) > 0 && key >= aliasKey(span.Range.End) {
				return false
			}
			blocker = queue.claims.findBlocker(priority, span, blocker)
			return true
		})
	} else if queue, exists := q.keys.Get(aliasKey(span.Key)); exists {
		blocker = queue.claims.findBlocker(priority, span, blocker)
	}
	return blocker
}

// MarkGranted records that the attempt with priority, which must have an entry, may be running.
func (q *Queue[W]) MarkGranted(priority keyspace.Timestamp) {
	entry, _ := q.entries.Get(priority)
	entry.isGranted = true
}

// FindHolder is FindBlocker for the entries that are granted.
func (q *Queue[W]) FindHolder(priority keyspace.Timestamp, span *wire.Span) *Entry[W] {
	blocker := q.FindBlocker(priority, span)
	for blocker != nil && !blocker.isGranted {
		blocker = q.FindBlocker(blocker.priority, span)
	}
	return blocker
}

// EstimateHolderDuration returns about the duration of the first attempt in the queue of key, or 0.
func (q *Queue[W]) EstimateHolderDuration(key []byte) (duration time.Duration) {
	if queue, exists := q.keys.Get(aliasKey(key)); exists {
		for _, claims := range queue.claims {
			if len(claims) > 0 {
				duration = max(duration, claims[0].entry.holdTimeout-rpc.MinHoldTimeout)
			}
		}
	}
	return duration
}

// InheritPriority lends priority to the transaction startTS for one TTL, and reports whether that is older than what it had.
func (q *Queue[W]) InheritPriority(startTS, priority keyspace.Timestamp, now time.Duration) bool {
	previous := q.GetPriority(startTS, 0)
	if priority > previous || len(q.inherited)*spanOverhead >= maxSize {
		return false
	}
	if q.inherited == nil {
		q.inherited = map[keyspace.Timestamp]inheritedPriority{}
	}
	q.inherited[startTS] = inheritedPriority{priority, now + rpc.QueueEntryTTL}
	return priority < previous
}

// GetPriority returns the effective priority of the transaction startTS. own is 0 for a first attempt.
func (q *Queue[W]) GetPriority(startTS, own keyspace.Timestamp) keyspace.Timestamp {
	own = cmp.Or(own, startTS)
	return min(own, cmp.Or(q.inherited[startTS].priority, own))
}

func (l claimList[W]) countOlder(priority keyspace.Timestamp) int {
	count, _ := slices.BinarySearchFunc(l, priority, func(c claim[W], priority keyspace.Timestamp) int { return cmp.Compare(c.entry.priority, priority) })
	return count
}

func (t *claimTable[W]) countOlder(priority keyspace.Timestamp) (count int) {
	for _, claims := range t {
		count += claims.countOlder(priority)
	}
	return count
}

// findBlocker is Queue.FindBlocker for t and candidate, which may be nil.
func (t *claimTable[W]) findBlocker(priority keyspace.Timestamp, span *wire.Span, candidate *Entry[W]) *Entry[W] {
	for mode, claims := range t {
		if !haveConflict(wire.SpanMode(mode), span.Mode) {
			continue
		}
		for _, older := range slices.Backward(claims[:claims.countOlder(priority)]) {
			if candidate != nil && older.entry.priority <= candidate.priority {
				break
			}
			if haveOverlap(older.span, span) {
				candidate = older.entry
			}
		}
	}
	return candidate
}

func haveConflict(a, b wire.SpanMode) bool {
	if a == wire.SpanMode_SPAN_MODE_PERMIT || b == wire.SpanMode_SPAN_MODE_PERMIT {
		return a == b
	}
	return a != b || a == wire.SpanMode_SPAN_MODE_EXCLUSIVE
}

func haveOverlap(a, b *wire.Span) bool { return startsBeforeEnd(a, b) && startsBeforeEnd(b, a) }

// startsBeforeEnd reports whether the first key of a is at or below the last key of b.
func startsBeforeEnd(a, b *wire.Span) bool {
	start := a.Key
	if a.Range != nil {
		start = a.Range.Start
	}
	if b.Range == nil {
		return bytes.Compare(start, b.Key) <= 0
	}
	return len(b.Range.End) == 0 || bytes.Compare(start, b.Range.End) < 0
}

// aliasKey returns an immutable key as a string without copying it.
func aliasKey(key []byte) string { return unsafe.String(unsafe.SliceData(key), len(key)) }
