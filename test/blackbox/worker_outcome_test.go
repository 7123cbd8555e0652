package blackbox

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/primakv/primakv"
)

// outcomeCall sends one request about a transaction's outcome and records the reply.
type outcomeCall func(context.Context, *primakv.Client)

// runOutcomeRace prepares a transaction and lets several clients decide it at once.
func (w *worker) runOutcomeRace(ctx context.Context, p program) {
	lockTTL := []time.Duration{time.Millisecond, 20 * time.Millisecond, time.Second}[w.random.IntN(3)]
	txn, r := w.beginProgram(ctx, "prepared race", p, primakv.WithLockTTL(lockTTL))
	if txn == nil {
		return
	}
	invoked := getElapsedTime()
	prepared, err := txn.Prepare(ctx)
	if err == nil {
		err = prepared.UnmarshalText([]byte(prepared.String()))
	}
	if err != nil {
		r.recordCommit("Prepare", invoked, err)
		return
	}
	callCommit := func(ctx context.Context, client *primakv.Client) {
		invoked := getElapsedTime()
		outcome, err := client.CommitPrepared(ctx, prepared)
		r.recordDecision("CommitPrepared", invoked, outcome, err, primakv.Aborted, primakv.ErrTxnAborted)
	}
	w.raceOutcomeCalls(ctx, r, callCommit, callCommit, r.callAbort, r.callResolve, r.callGetStatus)
}

// raceOutcomeCalls runs calls concurrently, and each of them twice in sequence.
func (w *worker) raceOutcomeCalls(ctx context.Context, r *txnRecord, calls ...outcomeCall) {
	var group sync.WaitGroup
	for _, call := range calls {
		client, delay := w.chooseClient(), w.chooseShortDelay()
		group.Go(func() {
			time.Sleep(delay)
			call(ctx, client)
			call(ctx, client)
		})
	}
	group.Wait()
	r.callGetStatus(ctx, w.chooseClient())
}

// recordDecision records a call that must decide, and must return refusal exactly if the state is opposite.
func (r *txnRecord) recordDecision(call string, invoked time.Duration, outcome primakv.Outcome, err error, opposite primakv.State, refusal error) {
	if r.recordOutcome(call, invoked, outcome, err) &&
		(outcome.State == primakv.Pending || (outcome.State == opposite) != errors.Is(err, refusal)) {
		r.addError(call, fmt.Errorf("outcome %+v with error %w", outcome, err))
	}
}

// recordOutcome reports whether the reply has a valid outcome.
func (r *txnRecord) recordOutcome(call string, invoked time.Duration, outcome primakv.Outcome, err error) bool {
	if err == nil || outcome.State != primakv.Pending {
		r.addReport(call, invoked, outcome)
		return true
	}
	// checkOutcome rejects ErrTxnTooOld for a committed transaction, whose CommitTS is then missing.
	if !isTransient(err) && !errors.Is(err, primakv.ErrOutcomeUnknown) && !errors.Is(err, primakv.ErrTxnTooOld) {
		r.addError(call, err)
	}
	return false
}

func (r *txnRecord) listWrittenKeys() (keys [][]byte) {
	for _, o := range r.Operations {
		if o.isWrite() {
			keys = append(keys, []byte(o.Key))
		}
	}
	return keys
}

func (r *txnRecord) callAbort(ctx context.Context, client *primakv.Client) {
	invoked := getElapsedTime()
	outcome, err := client.Abort(ctx, r.ID, r.listWrittenKeys()...)
	r.recordDecision("Abort", invoked, outcome, err, primakv.Committed, primakv.ErrTxnCommitted)
	if err == nil {
		r.checkLocksRemoved(ctx, client, "Abort")
	}
}

func (r *txnRecord) callResolve(ctx context.Context, client *primakv.Client) {
	invoked := getElapsedTime()
	outcome, err := client.Resolve(ctx, r.ID, r.listWrittenKeys()...)
	r.recordOutcome("Resolve", invoked, outcome, err)
	if err == nil && outcome.State != primakv.Pending {
		r.checkLocksRemoved(ctx, client, "Resolve")
	}
}

func (r *txnRecord) callGetStatus(ctx context.Context, client *primakv.Client) {
	invoked := getElapsedTime()
	outcome, err := client.GetStatus(ctx, r.ID)
	r.recordOutcome("GetStatus", invoked, outcome, err)
}

// checkLocksRemoved checks P6 after call has reported a complete cleanup.
func (r *txnRecord) checkLocksRemoved(ctx context.Context, client *primakv.Client, call string) {
	for lock, err := range client.ListLocks(ctx) {
		if err == nil && lock.Txn.StartTS == r.ID.StartTS {
			r.addError(call, fmt.Errorf("ListLocks still lists key %q at %s", lock.Key, time.Now().Format("15:04:05.000")))
		}
	}
}
