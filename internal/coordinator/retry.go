package coordinator

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

// The bound of the random delay before a retry doubles from minBackoff to maxBackoff.
const (
	minBackoff = 2 * time.Millisecond
	maxBackoff = 256 * time.Millisecond
	// backoffSizeUnit is the written size that adds the whole delay once more. Each attempt resends
	// the writes, and many large ones would otherwise saturate the link of an overloaded leader.
	backoffSizeUnit  = 16 << 10
	maxBackoffFactor = 16
)

// RetryState is what an attempt inherits from the earlier ones. The zero value is that of the first.
type RetryState struct {
	Attempt  int                // The number of earlier attempts.
	Ticket   keyspace.Timestamp // The StartTS of the first earlier attempt that had one.
	QueueKey []byte             // The key whose retry queue the attempt joins, or nil.
	IsShared bool               // See wire.AcquireTurnRequest.
}

// getTurn returns the turn of an attempt that has left its queue.
func (s RetryState) getTurn() turn {
	if s.IsShared {
		return turn{isGranted: true}
	}
	return turn{isGranted: s.QueueKey != nil, heldKey: s.QueueKey}
}

// turn is the permission to run that a contended key's retry queue grants to a transaction.
type turn struct {
	isGranted bool
	heldKey   []byte // The key whose other writers wait for the release. Nil for a shared turn.
}

// IsRetryable reports whether this attempt cannot commit any more and a new one may succeed.
func (t *Txn) IsRetryable() bool {
	_, isRefused := errors.AsType[refusalError](t.failure)
	return t.state == stateAborted && !isRefused && !errors.Is(t.failure, errClusterReplaced) && IsRetryable(t.failure)
}

// Retry starts the next attempt, as Begin does. It panics unless IsRetryable, since the body
// could otherwise commit twice.
func (t *Txn) Retry(done func(error)) *Txn {
	if !t.IsRetryable() {
		panic(fmt.Sprintf("txn %v is not retryable: state %d, failure %v", t.ID(), t.state, t.failure))
	}
	next := &Txn{coordinator: t.coordinator, options: t.options, primary: t.options.Primary, isLazy: t.isLazy, previousSize: t.keys.writeSize}
	next.options.Retry = t.GetNextRetryState()
	t.coordinator.loop.Post(func() {
		if err := next.coordinator.checkReplacement(); err != nil {
			next.state, next.failure = stateAborted, err
			done(err)
			return
		}
		next.startWhenDue(done)
	})
	return next
}

// GetNextRetryState returns Options.Retry for the attempt that follows this failed one.
func (t *Txn) GetNextRetryState() RetryState {
	next := RetryState{Attempt: t.options.Retry.Attempt + 1, Ticket: cmp.Or(t.options.Retry.Ticket, t.startTS.Load())}
	if conflict, ok := errors.AsType[*conflictError](t.failure); ok && len(conflict.key) > 0 {
		next.QueueKey, next.IsShared = t.chooseRetryQueue(conflict.key)
	}
	return next
}

func (t *Txn) startWhenDue(done func(error)) {
	switch retry := t.options.Retry; {
	case retry.QueueKey != nil:
		t.load = txnLoad{mayStart: true, hasWaited: true} // The holder of a turn delays its whole queue.
		t.startInTurn(&wire.AcquireTurnRequest{Key: retry.QueueKey, Ticket: retry.Ticket, Shared: retry.IsShared}, done)
	case retry.Attempt > 0:
		t.startAfterBackoff(done)
	default:
		t.start(done)
	}
}

// chooseRetryQueue returns the key in whose queue the next attempt waits after a conflict on conflictKey.
//
// The head of a range is another key after each deletion, so its contenders wait at the start of the range
// instead. If this attempt did, then the conflict came from a writer of conflictKey that is not among them.
func (t *Txn) chooseRetryQueue(conflictKey []byte) (queueKey []byte, isShared bool) {
	use := t.keys.get(conflictKey)
	if scanned := t.findDeletedHead(); scanned != nil && !use.isQueued && !bytes.Equal(scanned.getQueueKey(), t.options.Retry.QueueKey) {
		return scanned.getQueueKey(), false
	}
	return conflictKey, use.mutation != nil && !use.isOverwritten() && !use.isRead
}

// findDeletedHead returns a scanned range whose first entry the transaction deletes, or nil.
func (t *Txn) findDeletedHead() *scannedRange {
	for _, scanned := range t.ranges {
		if t.keys.get(scanned.firstKey).mutation.GetOperation() == wire.Operation_DELETE {
			return scanned
		}
	}
	return nil
}

func (r *scannedRange) getQueueKey() []byte { return keyspace.GetLowestKey(r.whole.Start) }

func (t *Txn) startAfterBackoff(done func(error)) {
	bound := min(minBackoff<<min(t.options.Retry.Attempt-1, 16), maxBackoff) * time.Duration(min(1+t.previousSize/backoffSizeUnit, maxBackoffFactor))
	t.coordinator.runAfterRandomDelay(bound, func() { t.start(done) })
}

// startInTurn takes the StartTS only after the turn is granted, so that the snapshot includes the
// previous holder's write.
func (t *Txn) startInTurn(acquire *wire.AcquireTurnRequest, done func(error)) {
	c := t.coordinator
	request := &wire.Request{Group: c.locateKey(acquire.Key), Body: &wire.Request_AcquireTurn{AcquireTurn: acquire}}
	c.call(request, func(response *wire.Response) {
		if response.Error != nil {
			t.startAfterBackoff(done)
			return
		}
		t.turn = t.options.Retry.getTurn()
		t.start(done)
	})
}

func (t *Txn) releaseTurn() {
	if key := t.turn.heldKey; key != nil {
		t.turn.heldKey = nil
		body := &wire.ReleaseTurnRequest{Key: key, Ticket: t.options.Retry.Ticket}
		t.coordinator.router.Send(&wire.Request{Group: t.coordinator.locateKey(key), Body: &wire.Request_ReleaseTurn{ReleaseTurn: body}})
	}
}

// predictConflict returns the conflict that the reads have shown a prewrite to meet, or nil. It
// names the lowest such key and prefers one with a retry queue, so that all contenders join the
// same queue. A resumed transaction cannot tell another writer from its own earlier commit.
func (t *Txn) predictConflict() error {
	if t.isResumed {
		return nil
	}
	needsTurn := t.options.UsesRetry && !t.turn.isGranted
	var conflict error
	if scanned := t.findDeletedHead(); needsTurn && scanned != nil && scanned.isQueued {
		conflict = &conflictError{key: scanned.firstKey, detail: "other transactions are queued to delete the first entry of its range"}
	}
	t.keys.iterate(func(key string, use keyUse) bool {
		isChanged := use.isChanged && use.isOverwritten()
		if use.isQueued && (isChanged || (needsTurn && use.mutation != nil)) {
			conflict = &conflictError{key: aliasBytes(key), detail: "other transactions are queued to write it"}
			return false
		}
		if isChanged && conflict == nil {
			conflict = &conflictError{key: aliasBytes(key), detail: "it was written after the transaction started"}
		}
		return true
	})
	return conflict
}
