package coordinator

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/loadcontrol"
	"github.com/primakv/primakv/internal/wire"
)

// A client with a small LoadShare sends a whole commit to its Delegate in one request.

// tryDelegate reports whether it has sent the commit to a delegate. A one-phase commit is one request
// already, and a holder must release its spans at the moment when Commit is sent. The request has no field for CommitAfter.
func (m *commit) tryDelegate() bool {
	if m.isShared || m.lastPhase != afterFinalize || m.canCommitInOnePhase() || m.txn.queue.priority != 0 || m.hasLaterDependency() ||
		!m.loadShare.isSmall() || slices.ContainsFunc(m.prepared.Participants, m.isUnreachableForDelegate) ||
		slices.ContainsFunc(m.validations, func(v validation) bool { return m.isUnreachableForDelegate(v.shard) }) {
		return false
	}
	request := &wire.Request{Group: m.primaryShard, Body: &wire.Request_DelegateCommit{DelegateCommit: m.newDelegateRequest()}}
	if request.SizeVT() > maxForwardedSize {
		return false
	}
	m.isShared, m.ownsRecord, m.delegation = true, true, request
	sentAt := m.loop.Now()
	m.call(request, func(response *wire.Response) { m.completeDelegation(response, sentAt) })
	return true
}

func (m *commit) newDelegateRequest() *wire.DelegateCommitRequest {
	request := &wire.DelegateCommitRequest{
		StartTs: m.prepared.ID.StartTS, Primary: m.prepared.ID.Primary, Participants: m.prepared.Participants,
		Prewrites: make([]*wire.PrewriteRequest, len(m.participants)), HasOldStartTs: m.hasOldStartTS,
		LockTtlMs: countMilliseconds(m.txn.options.LockTTL), Attempt: uint32(m.txn.options.Retry.Attempt), TimeoutMs: countMilliseconds(m.txn.getRemainingTime()),
	}
	for index := range m.participants {
		request.Prewrites[index] = m.participants[index].body.Prewrite
	}
	for _, v := range m.validations {
		request.Validations = append(request.Validations, &wire.ShardValidation{Shard: v.shard, Request: v.body})
	}
	return request
}

// countMilliseconds rounds duration up.
func countMilliseconds(duration time.Duration) uint32 {
	return uint32((min(max(duration, 0), math.MaxUint32*time.Millisecond) + time.Millisecond - 1) / time.Millisecond)
}

// completeDelegation reports the delegate's outcome, which it has finalized. Without one, it asks
// the primary to abort.
func (m *commit) completeDelegation(response *wire.Response, sentAt time.Duration) {
	result := response.GetDelegateCommit()
	if ts := result.GetUnusedTs(); ts != 0 {
		m.recordTimestamp(ts)
		m.unusedTimestamps = append(m.unusedTimestamps, unusedTimestamp{ts, sentAt})
	}
	switch {
	case m.isStopped:
	case result.GetState() == wire.TxnState_COMMITTED:
		m.txn.forgetWrittenReservations()
		m.prepared.CommitTS = result.CommitTs
		m.stop(stateCommitted, nil)
	case result.GetState() == wire.TxnState_ABORTED:
		m.finalizeReservedSecondaries(newDelegatedAbort(m.prepared.ID), m.listReservedSecondaries())
		m.stop(stateAborted, m.decodeAbortCause(result))
	case response.Error != nil:
		m.fail(convertError(m.primaryShard, response.Error))
	default:
		m.fail(fmt.Errorf("shard %d: %w: the delegate has not learned the outcome", m.primaryShard, ErrUnavailable))
	}
}

func (m *commit) decodeAbortCause(result *wire.DelegateCommitResponse) error {
	switch {
	case result.Cause == nil:
		return fmt.Errorf("cannot commit txn %v: %w", m.prepared.ID, ErrTxnAborted)
	case result.Cause.Message == loadcontrol.Refusal.Message:
		return refusalError(result.CauseGroup)
	default:
		return convertError(result.CauseGroup, result.Cause)
	}
}
