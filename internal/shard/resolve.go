package shard

import (
	"slices"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

const (
	// sweepInterval is the resolution of all the leader's timeouts. An idle leader has no timer.
	sweepInterval = 10 * time.Millisecond
	// sweptTxnsPerInterval lengthens the interval, so that sweeps do not add to an overload.
	sweptTxnsPerInterval = 4096
	// statusInterval is how often a secondary with an unexpired lock asks for the outcome, so that
	// a lost Finalize does not keep the lock for a long TTL, or for as long as heartbeats arrive.
	statusInterval = 500 * time.Millisecond
	// While primaries answer slowly, that interval is statusLatencyFactor of their latencies, up to maxStatusInterval.
	// Most commits of an overloaded cluster outlast statusInterval, and their queries would sustain the overload.
	statusLatencyFactor = 8
	maxStatusInterval   = 2 * time.Second
	// outcomeTimeout is long because a timeout discards a slow answer, and the lock stays until one arrives.
	outcomeTimeout    = 5 * time.Second
	resolveRetryDelay = 50 * time.Millisecond
)

// trackTxn starts this term's view of txn, with the TTL that earlier leaders have left.
func (l *leader) trackTxn(txn *preparedTxn, minCommitTS keyspace.Timestamp) {
	txn.MinCommitTS, txn.Leader.statusDueAt = minCommitTS, l.config.Loop.Now()+l.getStatusInterval()
	txn.Leader.hasIdleTime = txn.IdleMs > 0
	l.restartTTL(txn, getInheritedTTL(txn))
	l.scheduleSweep()
}

func (l *leader) getStatusInterval() time.Duration {
	return min(max(statusInterval, statusLatencyFactor*l.primaryLatency), maxStatusInterval)
}

func (l *leader) restartTTL(txn *preparedTxn, ttl time.Duration) {
	txn.Leader.ttlStartedAt, txn.Leader.idleInterval = l.config.Loop.Now(), firstIdleInterval
	txn.Leader.expiresAt = txn.Leader.ttlStartedAt + ttl
	txn.Leader.nextCheckAt = min(txn.Leader.expiresAt, txn.Leader.statusDueAt)
}

func (l *leader) isExpired(txn *preparedTxn) bool { return txn.Leader.expiresAt <= l.config.Loop.Now() }

func (l *leader) handleHeartbeat(r request, heartbeat *wire.HeartbeatRequest) {
	var resets []*wire.LockIdleTime
	for _, startTS := range heartbeat.StartTs {
		if txn := l.locks.GetTxn(startTS); txn != nil {
			if l.restartTTL(txn, txn.TTL()); txn.Leader.hasIdleTime {
				txn.Leader.hasIdleTime, resets = false, append(resets, &wire.LockIdleTime{StartTs: startTS})
			}
		}
	}
	for _, priority := range heartbeat.Priorities {
		l.queue.Renew(priority, l.config.Loop.Now())
	}
	l.replicateIdleTimes(resets)
	r.Reply(new(wire.Response))
}

func (l *leader) scheduleSweep() {
	if !l.isSweepScheduled {
		l.isSweepScheduled = true
		l.config.Loop.After(sweepInterval*time.Duration(1+len(l.locks.Txns())/sweptTxnsPerInterval), l.sweep)
	}
}

// sweep resolves the locks that nobody waits for and enforces the other timeouts.
func (l *leader) sweep() {
	if !l.isCurrent() {
		return
	}
	for _, txn := range l.locks.Txns() {
		if len(txn.Leader.waiters) > 0 {
			l.reportLockWaits(txn)
			l.lendPriority(txn)
			l.expireWaiters(&txn.Leader.waiters)
		}
		l.resolve(txn)
	}
	l.proposeIdleTimes()
	l.expireWaiters(&l.lease.waiters)
	l.expireOracleWaiters(&l.oracle.checking)
	l.expireOracleWaiters(&l.oracle.arrived)
	l.expireWaiters(&l.intents.waiters)
	l.sweepQueue()
	l.expireReservations()
	l.sweepRepeats()
	l.recountWaiters()
	if l.proposals.queuedCount > 0 {
		l.config.Replica.RequestProposal()
	}
	l.isSweepScheduled = false
	if len(l.locks.Txns())+l.waiterCount+len(l.activeWaiters)+l.queue.Len()+len(l.reservations.byExpiry) > 0 {
		l.scheduleSweep()
	}
}

// resolve consults the primary of txn if that is due: with an Abort if the lock has expired, and
// otherwise with a GetStatus. One request serves all waiters. Each leader finalizes only its own
// shard, so a resolution costs one command per participant.
func (l *leader) resolve(txn *preparedTxn) {
	if txn.Leader.nextCheckAt > l.config.Loop.Now() || txn.Leader.isResolving || txn.Leader.isDeciding || l.isClosed() {
		return
	}
	id := txn.ID()
	query := &wire.Request{Group: keyspace.LocateKey(id.Primary, l.config.ShardCount)}
	if l.isExpired(txn) {
		l.counters.ExpiredTxns++
		participants := slices.Clone(txn.Prewrite.Participants) // The request may outlive txn.
		query.Body = &wire.Request_Abort{Abort: &wire.AbortRequest{StartTs: id.StartTS, Primary: id.Primary, Participants: participants}}
	} else {
		query.Body = &wire.Request_GetStatus{GetStatus: &wire.GetStatusRequest{StartTs: id.StartTS, Primary: id.Primary}}
	}
	switch {
	case query.Group != l.config.Group:
		txn.Leader.isResolving = true
		sentAt := l.config.Loop.Now()
		l.config.Caller.Call(query, outcomeTimeout, func(response *wire.Response) {
			if response.Error == nil {
				l.primaryLatency = l.config.Loop.Now() - sentAt
			}
			if l.isCurrent() && l.locks.GetTxn(id.StartTS) == txn {
				l.completeResolution(txn, response)
			}
		})
	case l.isExpired(txn):
		l.dispatch(newInternalRequest(query))
	default:
		txn.Leader.nextCheckAt = txn.Leader.expiresAt
	}
}

// scheduleResolution ends the current resolution of txn, and sets the time of the next.
func (l *leader) scheduleResolution(txn *preparedTxn) {
	now := l.config.Loop.Now()
	txn.Leader.isResolving, txn.Leader.statusDueAt = false, now+l.getStatusInterval()
	txn.Leader.nextCheckAt = max(now+resolveRetryDelay, min(txn.Leader.expiresAt, txn.Leader.statusDueAt))
}

func (l *leader) completeResolution(txn *preparedTxn, response *wire.Response) {
	l.scheduleResolution(txn)
	finalize := &wire.FinalizeRequest{StartTs: txn.Prewrite.StartTs, Primary: txn.Prewrite.Primary, State: wire.TxnState_ABORTED}
	status := response.GetStatus()
	switch {
	case status.GetState() == wire.TxnState_COMMITTED && slices.Contains(status.Participants, l.config.Group):
		finalize.State, finalize.CommitTs = wire.TxnState_COMMITTED, status.CommitTs
	case status.GetState() == wire.TxnState_ABORTED:
	case status.GetState() == wire.TxnState_COMMITTED, response.Error.GetCode() == wire.ErrorCode_WRONG_PRIMARY:
		// A different commit with the same start timestamp took the primary record, so the one
		// that left this lock can never commit.
	case response.Error.GetCode() == wire.ErrorCode_TXN_TOO_OLD:
		l.abortOrphan(txn, finalize)
		return
	default:
		return
	}
	l.dispatch(newInternalRequest(&wire.Request{Body: &wire.Request_Finalize{Finalize: finalize}}))
}

// abortOrphan removes a lock whose outcome has been collected. The horizon passes no lock, so either a recovery of data
// directory format 3 has lost an entry, or a later leader has applied the Finalize. A confirmation excludes the second.
func (l *leader) abortOrphan(txn *preparedTxn, finalize *wire.FinalizeRequest) {
	txn.Leader.isResolving = true
	l.config.Replica.ConfirmLeadership(func() {
		if l.locks.GetTxn(finalize.StartTs) != txn {
			return
		}
		l.config.Logger.Warn("removing a lock whose outcome is no longer known; its transaction may be applied on other shards only",
			"shard", l.config.Group, "start_ts", finalize.StartTs)
		txn.Leader.isResolving = false
		l.dispatch(newInternalRequest(&wire.Request{Body: &wire.Request_Finalize{Finalize: finalize}}))
	})
}
