package blackbox

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/primakvtest"
)

// recordCommit records the result of a call with the contract of Txn.Commit.
func (r *txnRecord) recordCommit(call string, invoked time.Duration, err error) {
	if errors.Is(err, primakv.ErrOutcomeUnknown) && call == "Commit" {
		r.InterruptedCommitInvoked = invoked
	}
	switch failure, isMismatch := errors.AsType[*primakv.ConditionFailedError](err); {
	case isMismatch:
		r.addMismatch(failure.Key, invoked)
	case errors.Is(err, primakv.ErrNotInteger):
		r.addMismatch(nil, invoked)
	case err == nil && r.hasWrites():
		r.addReport(call, invoked, primakv.Outcome{State: primakv.Committed})
	case isRefusal(err), err != nil && !errors.Is(err, primakv.ErrOutcomeUnknown):
		r.setCannotCommit(call + ": " + err.Error())
		if !isTransient(err) {
			r.addError(call, err)
		}
	}
}

// beginProgram runs p up to its commit. It returns nil if that fails, or if there is nothing to commit.
func (w *worker) beginProgram(ctx context.Context, workload string, p program, options ...primakv.TxnOption) (*primakv.Txn, *txnRecord) {
	if w.random.IntN(4) == 0 {
		options = append(options, primakv.WithPrimary(fmt.Appendf(nil, "unwritten/%d", w.random.IntN(100))))
	}
	invoked := getElapsedTime()
	txn, err := w.chooseClient().Begin(ctx, append(options, primakv.WithIsolation(p.isolation))...)
	if err != nil {
		return nil, nil
	}
	r := w.addRecord(workload, p, txn.ID(), invoked)
	if err = executeProgram(ctx, txn, p, r); err != nil {
		r.recordCommit("read", invoked, err)
	}
	if err != nil || !r.hasWrites() {
		_ = txn.Rollback(ctx) // Nothing was sent that could commit.
		return nil, nil
	}
	return txn, r
}

func (w *worker) runCommit(ctx context.Context, p program) {
	if txn, r := w.beginProgram(ctx, "Commit", p); txn != nil {
		invoked := getElapsedTime()
		r.recordCommit("Commit", invoked, txn.Commit(ctx))
	}
}

// runInterruptedCommit ends the context of a commit early, and then tries each way to learn the outcome.
func (w *worker) runInterruptedCommit(ctx context.Context, p program) {
	txn, r := w.beginProgram(ctx, "interrupted", p)
	if txn == nil {
		return
	}
	shortCtx, cancel := context.WithTimeout(ctx, w.chooseShortDelay())
	defer cancel()
	invoked := getElapsedTime()
	err := txn.Commit(shortCtx)
	r.recordCommit("Commit", invoked, err)
	var unknown *primakv.OutcomeUnknownError
	if errors.As(err, &unknown) {
		r.Workload = "unknown outcome"
		if unknown.ID.String() != r.ID.String() {
			r.addError("Commit named another transaction", err)
		}
	}
	invoked = getElapsedTime()
	switch w.random.IntN(4) {
	case 0:
		if len(r.Mismatches) == 0 {
			r.repeatCommit(txn)
		} else if repeatedErr := txn.Commit(ctx); repeatedErr == nil || repeatedErr.Error() != err.Error() {
			// A repeated Commit returns the recorded failure, and does not evaluate the conditions again.
			r.addError("repeated Commit", fmt.Errorf("error is %q, expected %q", fmt.Sprint(repeatedErr), err.Error()))
		}
	case 1:
		if err := txn.Rollback(ctx); err == nil {
			r.setCannotCommit("Rollback succeeded")
		} else if errors.Is(err, primakv.ErrTxnCommitted) {
			r.recordCommit("Rollback", invoked, nil)
		}
	case 2:
		r.callAbort(ctx, w.chooseClient())
	}
}

// repeatCommit calls Commit with a timeout that outlasts every fault, so it must report the outcome.
func (r *txnRecord) repeatCommit(txn *primakv.Txn) {
	ctx, cancel := context.WithTimeout(context.Background(), livenessTimeout)
	defer cancel()
	invoked := getElapsedTime()
	err := txn.Commit(ctx)
	r.recordCommit("repeated Commit", invoked, err)
	if errors.Is(err, primakv.ErrOutcomeUnknown) {
		r.addError("repeated Commit", err)
	}
}

func (w *worker) runAbandonedCommit(ctx context.Context, p program) {
	phases := []primakvtest.Phase{primakvtest.AfterPartialPrewrite, primakvtest.AfterFullPrewrite, primakvtest.AfterPrimaryCommit}
	index := w.random.IntN(len(phases))
	txn, r := w.beginProgram(ctx, "abandoned after "+[]string{"partial prewrite", "full prewrite", "primary commit"}[index], p)
	if txn == nil {
		return
	}
	invoked := getElapsedTime()
	if err := primakvtest.Abandon(ctx, txn, phases[index]); err == nil && phases[index] != primakvtest.AfterPrimaryCommit {
		r.setCannotCommit("abandoned before Commit")
	} else {
		r.recordCommit("Abandon", invoked, err)
	}
	if w.random.IntN(2) == 0 {
		w.raceOutcomeCalls(ctx, r, r.callAbort, r.callResolve, r.callGetStatus)
	}
}
