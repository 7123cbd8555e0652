package rpc

import "time"

// MaxSpanCount bounds the spans of one attempt, and the keys of a wire.ReportConflictRequest.
const MaxSpanCount = 64

// QueueEntryTTL is how long a leader keeps an entry of its wait queue without a heartbeat.
const QueueEntryTTL = 250 * time.Millisecond

// QueuePauseDuration is how long a wait queue pauses for the attempts that have no priority.
const QueuePauseDuration = 100 * time.Millisecond
