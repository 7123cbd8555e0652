package rpc

import (
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// MaxSpanCount bounds the spans of one attempt, and the keys of a wire.ReportConflictRequest.
const MaxSpanCount = 64

// QueueEntryTTL is how long a leader keeps an entry of its wait queue without a heartbeat.
const QueueEntryTTL = 250 * time.Millisecond

// MinHoldTimeout is the least time for which an attempt may hold its spans.
const MinHoldTimeout = 100 * time.Millisecond

// QueuePauseDuration is how long a wait queue pauses for the attempts that have no priority.
const QueuePauseDuration = 100 * time.Millisecond

// PermitFactor is the duration of a permit, in multiples of the time for which its attempt holds a range. A range stops
// all of its writers, and is therefore held for only this part of the time.
const PermitFactor = 8

// GetPermitPriority returns the priority of the permit that precedes the entry of priority and attempt. A permit outlasts
// its attempt, so it needs a priority of its own. The oracle issues none of these.
func GetPermitPriority(priority keyspace.Timestamp, attempt uint32) keyspace.Timestamp {
	return priority + 1 + keyspace.Timestamp(attempt)%(keyspace.TimestampStep-1)
}

// CheckSpans refuses spans that no coordinator creates. Every decoder of spans calls it, because wait queues index arrays by mode.
func CheckSpans(spans []*wire.Span) *wire.Error {
	if len(spans) == 0 || len(spans) > MaxSpanCount {
		return Errorf(wire.ErrorCode_INVALID_REQUEST, "spans has %d elements, expected 1 to %d", len(spans), MaxSpanCount)
	}
	for index, span := range spans {
		_, isDefined := wire.SpanMode_name[int32(span.Mode)]
		switch size := max(len(span.Key), len(span.Range.GetStart()), len(span.Range.GetEnd())); {
		case size > keyspace.MaxKeySize+1:
			return Errorf(wire.ErrorCode_TOO_LARGE, "span bound has %d bytes, the limit is %d", size, keyspace.MaxKeySize+1)
		case !isDefined:
			return Errorf(wire.ErrorCode_INVALID_REQUEST, "spans[%d] has the undefined mode %d", index, span.Mode)
		case (span.Range == nil) == (len(span.Key) == 0):
			return Errorf(wire.ErrorCode_INVALID_REQUEST, "spans[%d] needs either a key or a range", index)
		}
	}
	return nil
}
