package router

import (
	"time"

	"github.com/primakv/primakv/internal/wire"
)

// A partition may separate two shards, but not their clients. A leader that gets no answer from the primary of a lock
// names that lock to its waiters, whose routers then send its query and return the decision. The leader checks that
// Finalize like any other. See journal/bug-expired-lock-behind-a-partition.md.

const (
	// maxLockQueryCount bounds the queries in flight, which an outage of a primary's shard leaves unanswered.
	maxLockQueryCount = 64
	lockQueryTimeout  = 5 * time.Second
)

// GetUnresolvedLock returns the lock that the latest BLOCKED response to the pending call of request has named, or nil.
func (r *Router) GetUnresolvedLock(request *wire.Request) *wire.UnresolvedLock {
	if call := r.calls.find(request.Id); call != nil && call.request == request {
		return call.unresolvedLock
	}
	return nil
}

// resolveLock asks the primary of lock, which may be nil and must not change.
func (r *Router) resolveLock(lock *wire.UnresolvedLock) {
	if lock == nil || r.lockQueries[lock.StartTs] || len(r.lockQueries) == maxLockQueryCount || r.IsUnreachable(lock.PrimaryShard) {
		return
	}
	query := &wire.Request{Group: lock.PrimaryShard}
	if lock.IsExpired {
		query.Body = &wire.Request_Abort{Abort: &wire.AbortRequest{StartTs: lock.StartTs, Primary: lock.Primary, Participants: lock.Participants}}
	} else {
		query.Body = &wire.Request_GetStatus{GetStatus: &wire.GetStatusRequest{StartTs: lock.StartTs, Primary: lock.Primary}}
	}
	r.lockQueries[lock.StartTs] = true
	r.Call(query, lockQueryTimeout, func(response *wire.Response) {
		delete(r.lockQueries, lock.StartTs)
		if status := response.GetStatus(); status.GetState() == wire.TxnState_COMMITTED || status.GetState() == wire.TxnState_ABORTED {
			finalize := &wire.FinalizeRequest{
				StartTs: lock.StartTs, Primary: lock.Primary, State: status.State, CommitTs: status.CommitTs, DecisionProof: status.DecisionProof,
			}
			r.Send(&wire.Request{Group: lock.Shard, Body: &wire.Request_Finalize{Finalize: finalize}})
		}
	})
}
