package shard

import (
	"maps"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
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
	maxOpenTurnCount  = 1024
)

// openTurn is the state of the successive open turns of one key.
type openTurn struct {
	ticket      uint64 // Of the request that caused the latest turn.
	timeout     time.Duration
	requestedAt time.Duration
	startedAt   time.Duration
	nextStartAt time.Duration // The end of the pause that the earlier turns have caused.
	isUsed      bool
}

// openTurnTable is indexed by the hash of the key. Keys with equal hashes share their timing.
type openTurnTable struct {
	byKeyHash   map[uint64]*openTurn
	nextPurgeAt time.Duration
}

// recordRequest returns the state of key, and whether it has had another recent request.
func (t *openTurnTable) recordRequest(key []byte, now time.Duration) (turn *openTurn, isRepeat bool) {
	if now >= t.nextPurgeAt {
		t.nextPurgeAt = now + time.Second
		maps.DeleteFunc(t.byKeyHash, func(_ uint64, turn *openTurn) bool { return now-turn.requestedAt > openTurnRetention })
	}
	hash := xxh3.Hash(key)
	if turn, isRepeat = t.byKeyHash[hash]; !isRepeat {
		if len(t.byKeyHash) >= maxOpenTurnCount {
			t.evictOldest()
		}
		turn = &openTurn{timeout: rpc.MinTurnTimeout}
		t.byKeyHash[hash] = turn
	}
	turn.requestedAt = now
	return turn, isRepeat
}

// evictOldest removes the entries in the older half of the range of request times.
func (t *openTurnTable) evictOldest() {
	oldest, latest := t.nextPurgeAt, time.Duration(0)
	for _, turn := range t.byKeyHash {
		oldest, latest = min(oldest, turn.requestedAt), max(latest, turn.requestedAt)
	}
	maps.DeleteFunc(t.byKeyHash, func(_ uint64, turn *openTurn) bool { return turn.requestedAt <= (oldest+latest)/2 })
}

// isRequestedBy accepts a nil receiver.
func (o *openTurn) isRequestedBy(ticket uint64) bool { return o != nil && o.ticket == ticket }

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
	turn, isRepeat := l.openTurns.recordRequest(acquire.Key, now)
	queue, exists := l.turns.Get(aliasKey(acquire.Key))
	switch {
	case exists && (queue.open != nil || queue.nextOpen != nil):
		return
	case isFromLeader && turn.nextStartAt <= now+openTurnPauseFactor*maxOpenTurnTimeout:
		turn.timeout = min(max(time.Duration(acquire.TimeoutMs)*time.Millisecond, rpc.MinTurnTimeout), maxOpenTurnTimeout)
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
