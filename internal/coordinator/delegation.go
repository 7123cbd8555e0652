package coordinator

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/loadcontrol"
)

// A client with a small LoadShare leaves its timestamp requests and commits to a Delegate. It addresses
// one through a shard that the transaction needs in any case, so the router's leader search also
// replaces a failed delegate. See journal/many-clients.md.

const (
	// maxDelegatedSize is the request size, in bytes, above which a commit fills its own packets.
	maxDelegatedSize = 64 << 10
	// relayTimeout is how long a client waits for a delegate's timestamp before it asks the oracle.
	relayTimeout = time.Second
	// anyShard stands for the next shard of a transaction that has not named a key.
	anyShard keyspace.GroupID = math.MaxUint32
)

// getTimestampVia is getTimestamp for a transaction whose next request goes to shard.
func (c *Coordinator) getTimestampVia(shard keyspace.GroupID, done func(keyspace.Timestamp, error)) {
	isSmall := c.loadShare.isSmall()
	if isSmall && shard == anyShard {
		shard = keyspace.GroupID(1 + c.loop.Rand().IntN(c.shardCount))
	}
	if !isSmall || c.router.IsUnreachable(shard) {
		c.getTimestamp(done)
		return
	}
	request := &wire.Request{Group: shard, Body: &wire.Request_GetTimestamps{GetTimestamps: &wire.GetTimestampsRequest{Count: 1}}}
	c.router.Call(request, relayTimeout, func(response *wire.Response) {
		if ts := response.GetTimestamps().GetFirst(); ts != 0 {
			c.recordTimestamp(ts)
			done(ts, nil)
		} else {
			c.getTimestamp(done)
		}
	})
}

// tryDelegate reports whether it has sent the commit to a delegate. A one-phase commit is one request
// already, and the holder of a turn must release it at the moment when Commit is sent.
func (m *commit) tryDelegate() bool {
	if m.isShared || m.lastPhase != afterFinalize || m.canCommitInOnePhase() || m.txn.turn.isAdmitted ||
		!m.loadShare.isSmall() || slices.ContainsFunc(m.prepared.Participants, m.router.IsUnreachable) {
		return false
	}
	body := m.newDelegateRequest()
	if body.SizeVT() > maxDelegatedSize {
		return false
	}
	m.isShared, m.ownsRecord, m.isDelegated = true, true, true
	request, sentAt := &wire.Request{Group: m.primaryShard, Body: &wire.Request_DelegateCommit{DelegateCommit: body}}, m.loop.Now()
	m.call(request, func(response *wire.Response) { m.completeDelegation(response, sentAt) })
	return true
}

func (m *commit) newDelegateRequest() *wire.DelegateCommitRequest {
	request := &wire.DelegateCommitRequest{
		StartTs: m.prepared.ID.StartTS, Primary: m.prepared.ID.Primary, Participants: m.prepared.Participants,
		Prewrites: make([]*wire.PrewriteRequest, len(m.participants)), HasOldStartTs: m.hasOldStartTS,
		LockTtlMs: countMilliseconds(m.txn.options.LockTTL), Attempt: uint32(m.txn.options.Retry.Attempt), TimeoutMs: countMilliseconds(m.txn.options.Timeout),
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

// completeDelegation reports the delegate's outcome, which it has finalized. Without one, this
// coordinator runs the same commit, possibly beside the delegate.
func (m *commit) completeDelegation(response *wire.Response, sentAt time.Duration) {
	m.isDelegated = false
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
		m.stop(stateAborted, m.decodeAbortCause(result))
	case response.Error.GetCode() == wire.ErrorCode_OVERLOADED:
		m.fail(convertError(m.primaryShard, response.Error))
	default:
		m.probeParticipants()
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
