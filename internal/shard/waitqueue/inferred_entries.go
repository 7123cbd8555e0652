package waitqueue

import (
	"slices"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// An inferred entry holds the spans for the next attempt of a loop in a LoopTable. That attempt does not know of it,
// so the entry lends its priority to a prewrite without one that is about as old as the failed attempt was.

const (
	// maxInferredCount bounds the inferred entries, which are searched linearly.
	maxInferredCount = 64
	// lockWaitAllowance is the time that an attempt may save because its reads no longer wait for locks.
	lockWaitAllowance = 25 * time.Millisecond
	// maxHeadStart is the time by which the attempt of a loop without a delay may precede its entry. One that began
	// earlier is another loop's, or else gets the extension.
	maxHeadStart = 10 * time.Millisecond
	// maxExcludedCount bounds Inference.excluded.
	maxExcludedCount = 4096
)

// Inference is the state of an inferred entry.
type Inference struct {
	Request *wire.AcquireSpansRequest
	// MinAge is the age from which the entry admits a prewrite.
	MinAge  time.Duration
	addedAt time.Duration // That of the first entry, if this one extends it.
	// excluded has the transactions that were too young. One that waits for the entry would otherwise reach MinAge.
	excluded   map[keyspace.Timestamp]bool
	admittedTS keyspace.Timestamp // The latest transaction that the entry has admitted, or 0.
}

// SetMinAge completes the Add of the inferred entry with priority, which must exist. prewriteAge is that of the failed attempt.
func (q *Queue[W]) SetMinAge(priority keyspace.Timestamp, prewriteAge time.Duration) {
	entry, _ := q.entries.Get(priority)
	if entry.inference.Request.Loop.AdmitsShortAttempt {
		prewriteAge /= 4
	}
	entry.inference.MinAge = prewriteAge - max(prewriteAge/10, min(prewriteAge/2, lockWaitAllowance)) - minSampleInterval
}

// ListInferences returns the state of the inferred entries. The caller must not change the list.
func (q *Queue[W]) ListInferences() []*Inference { return q.inferences }

func (q *Queue[W]) addInference(entry *Entry[W], acquire *wire.AcquireSpansRequest, replaced *Entry[W]) {
	entry.inference = &Inference{Request: acquire, addedAt: entry.addedAt, excluded: map[keyspace.Timestamp]bool{}}
	if replaced != nil && replaced.inference != nil {
		entry.inference.addedAt, entry.inference.excluded = replaced.inference.addedAt, replaced.inference.excluded
	}
	q.inferences = append(q.inferences, entry.inference)
}

func (i *Inference) hasAge(age time.Duration) bool {
	return i.MinAge <= age && age <= time.Duration(i.Request.Loop.MaxAgeMs)*time.Millisecond
}

func (i *Inference) coversWrite(mutation *wire.Mutation) bool {
	return slices.ContainsFunc(i.Request.Spans, func(span *wire.Span) bool {
		isWritten := span.Mode != wire.SpanMode_SPAN_MODE_READ || span.Range != nil && i.Request.Loop.WritesInRanges
		return isWritten && haveOverlap(span, &wire.Span{Key: mutation.Key})
	})
}

// AdmitPrewrite returns the priority of an inferred entry that may be meant for prewrite, whose transaction has age, or 0.
func (q *Queue[W]) AdmitPrewrite(prewrite *wire.PrewriteRequest, age, now time.Duration) (priority keyspace.Timestamp) {
	for _, i := range q.inferences {
		switch {
		case i.excluded[prewrite.StartTs] || !slices.ContainsFunc(prewrite.Mutations, i.coversWrite):
		case i.admittedTS != prewrite.StartTs && age > now-i.addedAt+maxHeadStart:
		case i.hasAge(age) || i.admittedTS == prewrite.StartTs:
			if i.admittedTS = prewrite.StartTs; priority == 0 || i.Request.Priority < priority {
				priority = i.Request.Priority
			}
		case len(i.excluded) < maxExcludedCount:
			i.excluded[prewrite.StartTs] = true
		}
	}
	return priority
}

// FindAdmission returns the state of an inferred entry that has admitted the transaction startTS, or nil.
func (q *Queue[W]) FindAdmission(startTS keyspace.Timestamp) *Inference {
	for _, i := range q.inferences {
		if i.admittedTS == startTS {
			return i
		}
	}
	return nil
}

// ExtendInference returns the loop for a second entry if the first one on key was meant for attempt, or else nil. A loop
// without a delay takes the snapshot of its next attempt before the first entry arrives.
func (q *Queue[W]) ExtendInference(key []byte, attempt FailedAttempt) *wire.InferredLoop {
	for _, i := range q.inferences {
		coversKey := func(span *wire.Span) bool { return haveOverlap(span, &wire.Span{Key: key}) }
		if i.Request.Attempt == 0 && !i.excluded[attempt.StartTS] && i.hasAge(attempt.PrewriteAge) && slices.ContainsFunc(i.Request.Spans, coversKey) {
			extended := i.Request.Loop.CloneVT()
			extended.IsExtension = true
			return extended
		}
	}
	return nil
}
