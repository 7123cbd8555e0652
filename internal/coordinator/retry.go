package coordinator

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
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

// minResumedMultiQueueAttempt is the RetryState.Attempt from which a failed resumed transaction keeps its queues. An attempt
// with several queues stops their keys while it waits for the later ones, and a resumed one finds only one contended key per failure.
const minResumedMultiQueueAttempt = 4

// RetryState is what an attempt inherits from the earlier ones. The zero value is that of the first.
type RetryState struct {
	Attempt int                // The number of earlier attempts.
	Ticket  keyspace.Timestamp // The StartTS of the first earlier attempt that had one.
	// Queues are those that the attempt joins, one after another. They are in ascending order of key,
	// so the waits of attempts that hold turns form no cycle.
	Queues []RetryQueue
	// Ranges are the scanned ranges on which the attempt takes turns, after those of Queues. They require a queue.
	Ranges []KeyRange
	// TurnDuration is how long the latest attempt with turns held them.
	TurnDuration time.Duration
	// MayKeepTurns means that the attempt may end without releasing its turns, which therefore get a shorter timeout.
	MayKeepTurns bool
}

// RetryQueue identifies the retry queue of one key.
type RetryQueue struct {
	Key      []byte
	IsShared bool // See wire.AcquireTurnRequest.
}

func (s RetryState) hasQueue(key []byte) bool {
	_, found := slices.BinarySearchFunc(s.Queues, key, func(queue RetryQueue, key []byte) int { return bytes.Compare(queue.Key, key) })
	return found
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
		next.options.Retry.TurnDuration, next.turn.callDeadline = cmp.Or(t.turn.duration, t.options.Retry.TurnDuration), cmp.Or(t.turn.callDeadline, t.load.deadline)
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
	if key := getConflictKey(t.failure); key != nil {
		next.Ranges = t.chooseRetryRanges(key)
		next.Queues = t.chooseRetryQueues(key, next.Ranges)
	}
	return next
}

// getConflictKey returns nil unless err is a conflict on a known key.
func getConflictKey(err error) []byte {
	if conflict, ok := errors.AsType[*conflictError](err); ok && len(conflict.key) > 0 {
		return conflict.key
	}
	return nil
}

func (t *Txn) startWhenDue(done func(error)) {
	switch retry := t.options.Retry; {
	case len(retry.Queues) > 0:
		t.load = txnLoad{mayStart: true, hasWaited: true} // The holder of a turn delays its whole queue.
		t.startInTurn(done)
	case retry.Attempt > 0:
		t.startAfterBackoff(done)
	default:
		t.start(done)
	}
}

// chooseRetryQueues returns RetryState.Queues after a conflict on conflictKey. One turn suffices for most
// transactions. One that has failed despite a turn keeps its queues, and adds those of all its contended keys.
// Those that write in one of their ranges would refuse each other, so they also queue at its start.
func (t *Txn) chooseRetryQueues(conflictKey []byte, ranges []KeyRange) []RetryQueue {
	queues := []RetryQueue{t.chooseRetryQueue(conflictKey)}
	previous := t.options.Retry
	if !t.needsAllTurns() {
		return queues
	}
	if scanned := t.findDeletedHead(); scanned != nil && previous.hasQueue(scanned.getQueueKey()) {
		queues = append(queues, RetryQueue{Key: scanned.getQueueKey()})
	}
	isWritten := make([]bool, len(ranges))
	t.keys.iterate(func(key string, use keyUse) bool {
		if t.isContended(use) || previous.hasQueue(aliasBytes(key)) {
			queues = append(queues, RetryQueue{Key: []byte(key), IsShared: use.isOnlyAdded()})
		}
		if index := slices.IndexFunc(ranges, func(r KeyRange) bool { return use.mutation != nil && r.contains(key) }); index >= 0 {
			isWritten[index] = true
		}
		return true
	})
	for index, keyRange := range ranges {
		if key := keyspace.GetLowestKey(keyRange.Start); isWritten[index] && len(key) <= keyspace.MaxKeySize {
			queues = append(queues, RetryQueue{Key: key})
		}
	}
	slices.SortStableFunc(queues, func(a, b RetryQueue) int { return bytes.Compare(a.Key, b.Key) })
	return slices.CompactFunc(queues, func(a, b RetryQueue) bool { return bytes.Equal(a.Key, b.Key) })
}

// needsAllTurns reports whether the attempt after the conflict of t takes more than one turn.
func (t *Txn) needsAllTurns() bool {
	previous := t.options.Retry
	return len(previous.Queues) > 0 && (!t.isResumed || previous.Attempt >= minResumedMultiQueueAttempt)
}

// isContended reports whether a read of a key has shown other writers, which can make t fail.
func (t *Txn) isContended(use keyUse) bool {
	return (use.isQueued || use.isChanged) && t.needsUnchangedKey(use)
}

func (t *Txn) needsUnchangedKey(use keyUse) bool {
	return use.isOverwritten() || use.isRead && !t.options.SnapshotIsolation
}

func (u keyUse) isOnlyAdded() bool { return u.mutation != nil && !u.isOverwritten() && !u.isRead }

// chooseRetryQueue returns the queue in which the next attempt waits after a conflict on conflictKey.
//
// The head of a range is another key after each deletion, so its contenders wait at the start of the range
// instead. If this attempt did, then the conflict came from a writer of conflictKey that is not among them.
func (t *Txn) chooseRetryQueue(conflictKey []byte) RetryQueue {
	use := t.keys.get(conflictKey)
	if scanned := t.findDeletedHead(); scanned != nil && !use.isQueued && !t.options.Retry.hasQueue(scanned.getQueueKey()) {
		return RetryQueue{Key: scanned.getQueueKey()}
	}
	return RetryQueue{Key: conflictKey, IsShared: use.isOnlyAdded()}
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
