package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/primakv/primakv/internal/coordinator"
)

// slot is a transaction's share of one admission at a time.
type slot struct {
	owner  *admission // Nil while no slot is held.
	isUsed bool       // An attempt has run since the slot was acquired.
}

// moveTo waits for a slot of next, unless it holds one already.
func (s *slot) moveTo(ctx context.Context, next *admission) error {
	if s.owner == next {
		return nil
	}
	s.release(latencySample{})
	if err := next.acquire(ctx); err != nil {
		return err
	}
	*s = slot{owner: next}
	return nil
}

func (s *slot) release(sample latencySample) {
	if s.owner != nil {
		s.owner.release(sample)
		s.owner = nil
	}
}

// Run calls body and commits, in as many attempts as the coordinator grants before ctx ends.
func (c *Client) Run(ctx context.Context, options coordinator.Options, body func(*Txn) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	var held slot
	if err := held.moveTo(ctx, c.admissions[0]); err != nil {
		return err
	}
	var sample latencySample
	defer func() {
		// A transaction that timed out leaves its requests in the shards' queues.
		sample.isTimedOut = sample.roundTrip == 0 && errors.Is(ctx.Err(), context.DeadlineExceeded)
		held.release(sample)
	}()
	options.UsesRetry = true
	w, startedAt := c.newWaiter(), time.Now()
	txn := c.chooseCoordinator().Begin(options, w.done)
	var previousErr error
	for {
		isDone, err := c.waitForBegin(ctx, w, txn)
		if !isDone {
			return addPreviousError(err, previousErr)
		}
		if err == nil {
			roundTrip := time.Since(startedAt)
			var longestWait time.Duration
			if longestWait, err = (&Txn{client: c, txn: txn}).runAttempt(ctx, body); err == nil {
				if !held.isUsed { // A later attempt starts with a backoff or in a retry queue.
					sample = latencySample{roundTrip: roundTrip, longest: max(roundTrip, longestWait)}
				}
				return nil
			}
		}
		if !txn.IsRetryable() {
			if errors.Is(err, ctx.Err()) && !errors.Is(err, coordinator.ErrOutcomeUnknown) {
				return addPreviousError(err, previousErr)
			}
			return err
		}
		if ctx.Err() != nil {
			return addPreviousError(ctx.Err(), err)
		}
		held.isUsed = true
		if shard, ok := txn.FindCongestedShard(); ok {
			if refusal := held.moveTo(ctx, c.admissions[shard]); refusal != nil {
				return addPreviousError(refusal, err)
			}
		}
		w, startedAt, previousErr = c.newWaiter(), time.Now(), err
		txn = txn.Retry(w.done)
	}
}

// addPreviousError explains an interruption with the failure that made the retry necessary, if any.
func addPreviousError(interruption, previousErr error) error {
	if previousErr == nil {
		return interruption
	}
	return fmt.Errorf("%w; the previous attempt failed: %w", interruption, previousErr)
}

var errPanicked = errors.New("the transaction function did not return")

// runAttempt returns the longest time that a read or the commit took.
func (t *Txn) runAttempt(ctx context.Context, body func(*Txn) error) (longestWait time.Duration, err error) {
	err = errPanicked
	defer func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.txn.Discard(err)
		longestWait = max(longestWait, t.longestWait)
	}()
	if err = body(t); err != nil {
		return 0, err
	}
	startedAt := time.Now()
	err = t.Commit(ctx)
	return time.Since(startedAt), err
}
