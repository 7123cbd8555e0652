package shard

import (
	"math"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// A caller with its own retry loop has no ticket, because nothing links its attempts. After its conflict, the key's
// retry queue therefore pauses for an open turn, in which only such transactions may write the key.

const (
	// maxOpenTurnTimeout bounds a timeout that doubles after each unused open turn.
	maxOpenTurnTimeout = 2 * time.Second
	// openTurnPauseFactor is the ratio of the time until the next open turn to the duration of the previous one.
	openTurnPauseFactor = 3
	// openTurnRetention is how long the leader remembers a key without a request.
	openTurnRetention = 10 * time.Second
)

// openTurn is the state of the successive open turns of one key.
type openTurn struct {
	ticket      uint64 // Of the request that caused the latest turn.
	timeout     time.Duration
	startedAt   time.Duration
	nextStartAt time.Duration // The end of the pause that the earlier turns have caused.
	isUsed      bool
}

// isRequestedBy accepts a nil receiver.
func (o *openTurn) isRequestedBy(ticket uint64) bool { return o != nil && o.ticket == ticket }

// getRetentionWeight grows eightfold with each unused turn, which an eviction would make the loop repeat.
func (o openTurn) getRetentionWeight(time.Duration) float64 { return math.Pow(o.timeout.Seconds(), 3) }

func (o *openTurn) recordEnd(now time.Duration) {
	o.nextStartAt = max(o.nextStartAt, o.startedAt) + (1+openTurnPauseFactor)*min(now-o.startedAt, o.timeout)
	if o.isUsed {
		o.timeout = max(o.timeout/2, rpc.MinTurnTimeout)
	} else {
		o.timeout = min(2*o.timeout, maxOpenTurnTimeout)
	}
}

// admits reports whether prewrite may be that of a rerun for which the turn was requested. A FailFast
// prewrite is none, and its own rerun will join the queue.
func (o *openTurn) admits(prewrite *wire.PrewriteRequest) bool {
	return (prewrite.TurnTicket == 0 || prewrite.TurnTicket == o.ticket) && !prewrite.FailFast
}

// requestOpenTurn ignores a single conflict on a key without a queue, after which a rerun is likely to succeed.
//
// A transaction needs the turns of all its keys at once, so the leader of the key that conflicted chooses the
// time and the timeout. The others follow it, and may postpone one pause for that.
func (l *leader) requestOpenTurn(acquire *wire.AcquireTurnRequest) {
	now, isFromLeader := l.config.Loop.Now(), acquire.TimeoutMs != 0
	if !isFromLeader {
		l.recordFailedAttempt(acquire)
	}
	turn, isRepeat := l.openTurns.recordRequest(acquire.Key, now, openTurnRetention)
	turn.timeout = max(turn.timeout, rpc.MinTurnTimeout)
	queue, exists := l.turns.Get(aliasKey(acquire.Key))
	switch {
	case exists && (queue.open != nil || queue.nextOpen != nil):
		return
	case isFromLeader && turn.nextStartAt <= now+openTurnPauseFactor*maxOpenTurnTimeout:
		turn.timeout = min(getTurnTimeout(acquire), maxOpenTurnTimeout)
	case turn.nextStartAt > now || !exists && !isRepeat:
		return
	}
	if !exists {
		queue = l.createTurnQueue(acquire.Key)
	}
	if queue.nextOpen, turn.ticket = turn, acquire.Ticket; !exists {
		l.startOpenTurn(queue)
	}
	for _, key := range acquire.OtherKeys {
		body := &wire.AcquireTurnRequest{Key: key, Ticket: acquire.Ticket, Open: true, TimeoutMs: uint32(turn.timeout.Milliseconds())}
		l.config.Caller.Send(&wire.Request{Group: keyspace.LocateKey(key, l.config.ShardCount), Body: &wire.Request_AcquireTurn{AcquireTurn: body}})
	}
}

func (l *leader) startOpenTurn(queue *turnQueue) {
	turn, now := queue.nextOpen, l.config.Loop.Now()
	turn.startedAt, turn.isUsed = now, false
	queue.open, queue.nextOpen, queue.holder, queue.expiresAt = turn, nil, 0, now+turn.timeout
}

// markOpenTurnUsed keeps the timeout of key from growing after a successful validation. That does not end the
// turn, since any transaction may send it.
func (l *leader) markOpenTurnUsed(key []byte) {
	if queue, exists := l.turns.Get(aliasKey(key)); exists && queue.open != nil {
		queue.open.isUsed = true
	}
}

// endOpenTurns ends those that the committed prewrite has used. A lock alone ends none, so that the turns
// of a transaction's keys stay simultaneous until it has succeeded on all of them.
func (l *leader) endOpenTurns(prewrite *wire.PrewriteRequest) {
	if l.turns.Len() == 0 {
		return
	}
	for _, mutation := range prewrite.Mutations {
		if queue, exists := l.turns.Get(aliasKey(mutation.Key)); exists && queue.open != nil && queue.open.admits(prewrite) {
			queue.open.isUsed = true
			l.endTurn(aliasKey(mutation.Key), queue)
		}
	}
}
