package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

// turnTimeout ends a turn whose holder has not released it.
const turnTimeout = 100 * time.Millisecond

// turnQueue serializes the retries of one contended key, oldest first. While it exists,
// prewrites without a turn fail into it. It is advisory: a lost queue costs conflicts.
type turnQueue struct {
	holder    uint64
	expiresAt time.Duration
	waiters   []request // Invariant: in ascending order of ticket.
}

// turnTable holds the keys whose turn is taken.
type turnTable = btree.Map[string, *turnQueue]

func (l *leader) handleAcquireTurn(r request, acquire *wire.AcquireTurnRequest) {
	queue, exists := l.turns.Get(aliasKey(acquire.Key))
	switch {
	case !exists && !acquire.Shared:
		queue = new(turnQueue)
		l.turns.Set(string(acquire.Key), queue)
		l.grantTurn(queue, r)
	case !exists, queue.holder == acquire.Ticket:
		r.Reply(new(wire.Response))
	default:
		index, isRepeat := slices.BinarySearchFunc(queue.waiters, acquire.Ticket, func(waiting request, ticket uint64) int {
			return cmp.Compare(waiting.Request.GetAcquireTurn().Ticket, ticket)
		})
		if isRepeat {
			queue.waiters[index] = r
		} else {
			l.contention.record(acquire.Key, l.config.Loop.Now())
			l.park(&queue.waiters, index, r)
		}
	}
}

func (l *leader) grantTurn(queue *turnQueue, r request) {
	l.counters.Turns++
	queue.holder, queue.expiresAt = r.Request.GetAcquireTurn().Ticket, l.config.Loop.Now()+turnTimeout
	l.scheduleSweep()
	r.Reply(new(wire.Response))
}

func (l *leader) handleReleaseTurn(r request, release *wire.ReleaseTurnRequest) {
	if queue, exists := l.turns.Get(aliasKey(release.Key)); exists && queue.holder == release.Ticket {
		l.endTurn(aliasKey(release.Key), queue)
	}
	r.Reply(new(wire.Response))
}

// endTurn grants turns to the waiters up to and including the first exclusive one. Shared waiters take no
// turn, or a single conflict on a busy counter would serialize all later adds.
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
	request := &wire.Request{Body: &wire.Request_Finalize{Finalize: finalize}}
	for _, participant := range prewrite.Participants {
		if participant != l.config.Group {
			request.Group = participant
			l.config.Caller.Send(request)
		}
	}
}
