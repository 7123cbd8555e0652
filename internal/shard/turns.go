package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// turnQueue serializes the retries of one contended key, oldest first. While it exists,
// prewrites without a turn fail into it. It is advisory: a lost queue costs conflicts.
type turnQueue struct {
	holder    uint64
	attempt   uint32 // Of the holder.
	expiresAt time.Duration
	waiters   []request // Invariant: in ascending order of ticket.
}

// turnTable holds the keys whose turn is taken.
type turnTable = btree.Map[string, *turnQueue]

// minExclusiveAttempt is the attempt from which a holder also excludes the younger holders of other keys. If
// each did, every transaction that it excludes would exclude the next.
const minExclusiveAttempt = 3

// admits reports whether prewrite, which holds a turn with ticket unless that is 0, may write the key of q. A ticket that is older than the holder's
// passes, so the oldest transaction is refused by no queue, and eventually overtaken in none.
func (q *turnQueue) admits(ticket uint64) bool {
	return ticket != 0 && (ticket <= q.holder || q.attempt < minExclusiveAttempt)
}

func (q *turnQueue) findWaiter(ticket uint64) (index int, isWaiting bool) {
	return slices.BinarySearchFunc(q.waiters, ticket, func(waiting request, ticket uint64) int {
		return cmp.Compare(waiting.Request.GetAcquireTurn().Ticket, ticket)
	})
}

func (l *leader) handleAcquireTurn(r request, acquire *wire.AcquireTurnRequest) {
	switch {
	case len(acquire.Ranges) > 0:
		l.acquireRangeTurn(r, acquire)
	default:
		if !l.waitForRangeTurn(r, acquire) {
			l.acquireKeyTurn(r, acquire)
		}
	}
}

func (l *leader) acquireKeyTurn(r request, acquire *wire.AcquireTurnRequest) {
	queue, exists := l.turns.Get(aliasKey(acquire.Key))
	switch {
	case !exists && !acquire.Shared:
		l.grantTurn(l.createTurnQueue(acquire.Key), r)
	case exists && queue.holder == acquire.Ticket && queue.attempt < acquire.Attempt:
		// The release of the previous attempt is late or lost.
		l.replaceTurn(queue, r)
	case !exists, queue.holder == acquire.Ticket:
		r.Reply(new(wire.Response))
	default:
		if index, isRepeat := queue.findWaiter(acquire.Ticket); isRepeat {
			queue.waiters[index] = r
		} else {
			l.contention.record(acquire.Key, l.config.Loop.Now())
			l.park(&queue.waiters, index, r)
		}
	}
}

// replaceTurn ends the current turn, and serves r ahead of the waiters.
func (l *leader) replaceTurn(queue *turnQueue, r request) {
	queue.waiters = slices.Insert(queue.waiters, 0, r)
	l.waiterCount++
	l.endTurn(aliasKey(r.Request.GetAcquireTurn().Key), queue)
}

func (l *leader) createTurnQueue(key []byte) *turnQueue {
	queue := new(turnQueue)
	l.turns.Set(string(key), queue)
	l.scheduleSweep()
	return queue
}

func getTurnTimeout(acquire *wire.AcquireTurnRequest) time.Duration {
	return min(max(time.Duration(acquire.TimeoutMs)*time.Millisecond, rpc.MinTurnTimeout), keyspace.MaxLockTTL)
}

func (l *leader) grantTurn(queue *turnQueue, r request) {
	l.counters.Turns++
	acquire := r.Request.GetAcquireTurn()
	queue.holder, queue.attempt, queue.expiresAt = acquire.Ticket, acquire.Attempt, l.config.Loop.Now()+getTurnTimeout(acquire)
	r.Reply(new(wire.Response))
}

func (l *leader) handleReleaseTurn(r request, release *wire.ReleaseTurnRequest) {
	l.releaseRangeTurn(release)
	if queue, exists := l.turns.Get(aliasKey(release.Key)); exists {
		index, isWaiting := queue.findWaiter(release.Ticket)
		if isWaiting && queue.waiters[index].Request.GetAcquireTurn().Attempt <= release.Attempt {
			l.withdrawWaiter(queue.waiters[index], release)
			queue.waiters = slices.Delete(queue.waiters, index, index+1)
		} else if queue.holder == release.Ticket && queue.attempt <= release.Attempt {
			l.endTurn(aliasKey(release.Key), queue)
		}
	}
	r.Reply(new(wire.Response))
}

// withdrawWaiter answers a waiter that its caller then removes. The response ends the call in a delegate, which
// would otherwise repeat it.
func (l *leader) withdrawWaiter(waiter request, release *wire.ReleaseTurnRequest) {
	waiter.Fail(newConflictError(release.Ticket, release.Key, "has a retry queue that the transaction has left"))
	l.waiterCount--
}

// endTurn grants turns to the waiters up to and including the first exclusive
// one. Shared waiters take no turn, or a single conflict on a busy counter would serialize all later adds.
func (l *leader) endTurn(key string, queue *turnQueue) {
	for len(queue.waiters) > 0 {
		next := queue.waiters[0]
		queue.waiters[0], queue.waiters = request{}, queue.waiters[1:]
		l.waiterCount--
		if !next.Request.GetAcquireTurn().Shared {
			l.grantTurn(queue, next)
			return
		}
		next.Reply(new(wire.Response))
	}
	l.turns.Delete(key)
}

func (l *leader) expireTurns() {
	keys, queues := l.turns.KeyValues()
	for index, queue := range queues {
		if queue.expiresAt <= l.config.Loop.Now() {
			l.endTurn(keys[index], queue)
		}
		l.expireWaiters(&queue.waiters)
	}
}

// A contended key commits one transaction at a time, so the latency of a transaction with a turn
// bounds the key's throughput. The next two methods spend additional messages on that latency. See
// journal/commit-path.md.

// expediteTurn keeps a queued command of prewrite's transaction from waiting for the entry in flight.
func (l *leader) expediteTurn(prewrite *wire.PrewriteRequest) {
	if prewrite.TurnTicket != 0 {
		l.config.Replica.RequestUrgentProposal()
	}
}

// finalizeTurn sends the outcome of a committed primary record to the secondaries, where the next
// transaction of the queue waits. The coordinator's own Finalize follows one hop later.
func (l *leader) finalizeTurn(prewrite *wire.PrewriteRequest, commitTS keyspace.Timestamp) {
	if prewrite.TurnTicket == 0 {
		return
	}
	finalize := &wire.FinalizeRequest{StartTs: prewrite.StartTs, Primary: prewrite.Primary, State: wire.TxnState_COMMITTED, CommitTs: commitTS}
	finalize.DecisionProof = l.config.Signer.SignDecision(describeFinalize(finalize, prewrite.Participants))
	request := &wire.Request{Body: &wire.Request_Finalize{Finalize: finalize}}
	for _, participant := range prewrite.Participants {
		if participant != l.config.Group {
			request.Group = participant
			l.config.Caller.Send(request)
		}
	}
}
