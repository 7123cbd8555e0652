package coordinator

import (
	"time"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// This file acquires and releases an attempt's turns in the retry queues of contended keys.

// attemptsPerTimeoutStep is the number of attempts that raise the limit of a MayKeepTurns timeout by rpc.MinTurnTimeout.
const attemptsPerTimeoutStep = 4

// turn is the permission to run that the retry queues grant to an attempt. It belongs to the loop.
type turn struct {
	isGranted   bool     // By all queues.
	heldKeys    [][]byte // The keys whose other writers wait for the release. A shared turn has none.
	holdsRanges bool     // The attempt has requested the turns of RetryState.Ranges.
	// waitingKey is that of the unanswered AcquireTurn, or nil.
	waitingKey []byte
	// isOutOfTime means that the attempt has left its queue because callDeadline is near.
	isOutOfTime bool
	// callDeadline is when the caller gives up all attempts, or 0.
	callDeadline time.Duration

	firstGrantAt time.Duration
	duration     time.Duration // From firstGrantAt to the release.
	// ageAtLastGrant is constant once Begin is done.
	ageAtLastGrant time.Duration
}

// getTurn returns the turn of an attempt that has left its queues.
func (s RetryState) getTurn() turn {
	granted := turn{isGranted: len(s.Queues) > 0, holdsRanges: len(s.Ranges) > 0}
	for _, queue := range s.Queues {
		if !queue.IsShared {
			granted.heldKeys = append(granted.heldKeys, queue.Key)
		}
	}
	return granted
}

// getTurnTimeout doubles with each attempt, so that a slow or distant one eventually has enough time. A holder
// that dies delays its queues for that long, so only a long previous turn lifts the limit of a lock's TTL.
//
// With MayKeepTurns, that delay needs no fault, so the limit is lower. It still grows with the attempts, because
// such a TurnDuration may be the difference of two nodes' clocks.
func (s RetryState) getTurnTimeout() time.Duration {
	limit := MaxAdaptiveTTL
	if s.MayKeepTurns {
		limit = rpc.MinTurnTimeout * time.Duration(1+s.Attempt/attemptsPerTimeoutStep)
	}
	return min(rpc.MinTurnTimeout<<min(max(s.Attempt-1, 0), 16), max(limit, 2*s.TurnDuration))
}

// GetTurnAge returns how long the attempt had held its first turn when it got its last. It may follow a successful Begin.
func (t *Txn) GetTurnAge() time.Duration { return t.turn.ageAtLastGrant }

// ReleaseTurns ends the turns that a Begin with retry obtained, on any coordinator.
func (c *Coordinator) ReleaseTurns(retry RetryState) {
	c.loop.Post(func() {
		c.sendTurnReleases(retry, retry.getTurn().heldKeys)
		c.sendRangeReleases(retry)
	})
}

// startInTurn takes the StartTS only after the turns are granted, so that the snapshot includes the
// previous holders' writes.
//
// The oldest waiter of an overloaded key is the closest to its deadline. Each attempt therefore leaves the queue
// while it could still finish, or every turn would go to one that cannot.
func (t *Txn) startInTurn(done func(error)) {
	if timeout := t.options.Timeout; timeout > 0 {
		now := t.coordinator.loop.Now()
		if t.turn.callDeadline == 0 {
			t.turn.callDeadline = now + min(timeout, maxPinDuration)
		}
		leaveAt := t.turn.callDeadline - min(timeout/2, 2*t.options.Retry.getTurnTimeout())
		if leaveAt <= now {
			t.startWithoutTurn(done)
			return
		}
		t.scheduleQueueExit(leaveAt)
	}
	t.acquireTurns(t.options.Retry.Queues, done)
}

// scheduleQueueExit uses short timers, because each retains t until it fires.
func (t *Txn) scheduleQueueExit(leaveAt time.Duration) {
	loop := t.coordinator.loop
	loop.After(min(leaveAt-loop.Now(), rpc.MaxWait), func() {
		switch {
		case t.turn.waitingKey == nil:
		case loop.Now() < leaveAt:
			t.scheduleQueueExit(leaveAt)
		default:
			t.turn.isOutOfTime = true
			t.releaseTurn()
		}
	})
}

// acquireTurns cancels no request: its response tells whether a turn was granted despite a release.
func (t *Txn) acquireTurns(queues []RetryQueue, done func(error)) {
	if len(queues) == 0 {
		if t.turn.isGranted = true; len(t.options.Retry.Ranges) > 0 {
			t.acquireRangeTurns(done)
		} else {
			t.start(done)
		}
		return
	}
	c, queue, retry := t.coordinator, queues[0], t.options.Retry
	shard := c.locateKey(queue.Key)
	body := &wire.AcquireTurnRequest{
		Key: queue.Key, Ticket: retry.Ticket, Attempt: uint32(retry.Attempt), Shared: queue.IsShared, TimeoutMs: countMilliseconds(retry.getTurnTimeout()),
	}
	t.turn.waitingKey = queue.Key
	c.call(&wire.Request{Group: shard, Body: &wire.Request_AcquireTurn{AcquireTurn: body}}, func(response *wire.Response) {
		t.turn.waitingKey = nil
		if response.Error == nil && !queue.IsShared {
			if t.turn.heldKeys = append(t.turn.heldKeys, queue.Key); len(t.turn.heldKeys) == 1 {
				t.turn.firstGrantAt = c.loop.Now()
			}
			t.turn.ageAtLastGrant = c.loop.Now() - t.turn.firstGrantAt
		}
		switch {
		case t.isReleased:
			t.failStart(ErrClosed, done)
		case t.turn.isOutOfTime:
			t.failStart(refusalError(shard), done)
		case response.Error != nil:
			t.startWithoutTurn(done)
		default:
			t.acquireTurns(queues[1:], done)
		}
	})
}

func (t *Txn) startWithoutTurn(done func(error)) {
	t.releaseTurn()
	t.load = txnLoad{}
	t.startAfterBackoff(done)
}

func (t *Txn) failStart(err error, done func(error)) {
	t.state, t.failure = stateAborted, err
	t.releaseAll()
	done(err)
}

// releaseTurn ends the attempt's turns, and its wait for one. It may be repeated.
func (t *Txn) releaseTurn() {
	keys := t.turn.heldKeys
	if len(keys) > 0 || t.turn.holdsRanges {
		t.turn.duration = t.coordinator.loop.Now() - t.turn.firstGrantAt
	}
	if t.turn.holdsRanges {
		t.turn.holdsRanges = false
		t.coordinator.sendRangeReleases(t.options.Retry)
	}
	if t.turn.waitingKey != nil {
		keys = append(keys, t.turn.waitingKey)
	}
	t.turn.heldKeys, t.turn.waitingKey = nil, nil
	if len(keys) > 0 {
		t.coordinator.sendTurnReleases(t.options.Retry, keys)
	}
}

func (c *Coordinator) sendTurnReleases(retry RetryState, keys [][]byte) {
	for _, key := range keys {
		body := &wire.ReleaseTurnRequest{Key: key, Ticket: retry.Ticket, Attempt: uint32(retry.Attempt)}
		c.router.Send(&wire.Request{Group: c.locateKey(key), Body: &wire.Request_ReleaseTurn{ReleaseTurn: body}})
	}
}
