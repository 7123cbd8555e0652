package coordinator

import (
	"context"
	"errors"

	"github.com/primakv/primakv/internal/keyspace"
)

// Cause classifies the failure of a call or of an attempt, for counters.
type Cause int

// The causes.
const (
	CauseOther             Cause = iota
	CauseRefused                 // The client's admission had no room before the deadline.
	CauseContended               // The wait queue of a key could not grant it before the deadline.
	CauseOverloaded              // A node or a quota refused the work.
	CauseUnavailable             // A leader did not answer.
	CauseConflict                // A leader reported a conflict.
	CausePredictedConflict       // The client found the conflict in its reads.
	CauseAborted                 // Another party aborted the transaction, usually after its locks had expired.
	CauseOutcomeUnknown
	CauseTimeout // The caller's deadline passed.

	CauseCount = iota
)

var causeNames = [CauseCount]string{
	CauseOther: "other", CauseRefused: "refused", CauseContended: "contended", CauseOverloaded: "overloaded",
	CauseUnavailable: "unavailable", CauseConflict: "conflict", CausePredictedConflict: "predicted_conflict",
	CauseAborted: "aborted", CauseOutcomeUnknown: "outcome_unknown", CauseTimeout: "timeout",
}

func (c Cause) String() string { return causeNames[c] }

// shardError adds only the shard behind an error, which no leader has reported or whose chain is hidden.
type shardError struct {
	error
	shard keyspace.GroupID
}

func (e shardError) Unwrap() error { return e.error }

// findAwaitedShard returns the first shard with an unanswered prewrite or validation, that of the
// primary if the commit awaits its decision, or 0. It requires that m has not reported its result.
func (m *commit) findAwaitedShard() keyspace.GroupID {
	for index := range m.participants {
		if p := &m.participants[index]; m.router.IsPending(&p.Request) {
			return p.Shard
		}
	}
	for request := range m.pendingChecks.iterate {
		return request.Group
	}
	if m.isCommitSent || m.isStopped || m.proxyRequest != nil {
		return m.primaryShard
	}
	return 0
}

// ClassifyFailure returns the cause of err, and the shard that reported or caused it. That is 0 for the oracle,
// for the admission of new transactions, and if err names none. The timeout of a read is the plain error
// of its context, and so names at most the shard of the previous attempt.
func ClassifyFailure(err error) (cause Cause, shard keyspace.GroupID) {
	reported, isReported := errors.AsType[*groupError](err)
	if awaited, _ := errors.AsType[shardError](err); awaited.shard != 0 {
		shard = awaited.shard
	} else if isReported {
		shard = reported.group
	}
	switch refusal, isRefusal := errors.AsType[refusalError](err); {
	case errors.Is(err, ErrOutcomeUnknown):
		return CauseOutcomeUnknown, shard
	case errors.Is(err, context.DeadlineExceeded):
		return CauseTimeout, shard
	case isRefusal && refusal.isContended:
		return CauseContended, refusal.shard
	case isRefusal:
		return CauseRefused, refusal.shard
	case errors.Is(err, ErrOverloaded):
		return CauseOverloaded, shard
	case errors.Is(err, ErrUnavailable):
		return CauseUnavailable, shard
	case errors.Is(err, ErrConflict) && isReported:
		return CauseConflict, shard
	case errors.Is(err, ErrConflict):
		return CausePredictedConflict, shard
	case errors.Is(err, ErrTxnAborted):
		return CauseAborted, shard
	}
	return CauseOther, shard
}
