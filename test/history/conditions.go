package history

import (
	"fmt"
	"slices"
	"time"
)

// NewMismatchTxn returns what the failure of the condition of failed on key asserts: that at one point until
// completed, key had another value and, if failed is serializable, its reads of the store still held.
func NewMismatchTxn(failed Txn, key string, completed time.Duration) Txn {
	index := slices.IndexFunc(failed.Operations, func(operation Operation) bool { return operation.Kind == Expect && operation.Key == key })
	if index < 0 {
		panic(fmt.Sprintf("txn %d has no condition on key %q", failed.StartTS, key))
	}
	mismatch := failed.Operations[index]
	mismatch.Kind = Mismatch
	return newFailureTxn(failed, mismatch, completed)
}

// NewNotIntegerTxn returns what ErrNotInteger from the commit of failed asserts: that at one point until completed,
// a key that it only adds to had a value that is not an integer and, if failed is serializable, its reads still held.
func NewNotIntegerTxn(failed Txn, completed time.Duration) Txn {
	failure := Operation{Kind: NotInteger}
	for _, operation := range failed.Operations {
		isOverwrite := func(other Operation) bool { return other.isWrite() && other.Kind != Add && other.Key == operation.Key }
		if operation.Kind == Add && !slices.ContainsFunc(failed.Operations, isOverwrite) {
			failure.Entries = append(failure.Entries, Entry{Key: operation.Key})
		}
	}
	return newFailureTxn(failed, failure, completed)
}

func newFailureTxn(failed Txn, failure Operation, completed time.Duration) Txn {
	txn := Txn{StartTS: failed.StartTS, Invoked: failed.Invoked, Completed: completed, HasNoSnapshot: true}
	if !failed.IsSnapshot {
		txn.Operations = failed.listStoreReads(0)
	}
	txn.Operations = append(txn.Operations, failure)
	return txn
}

// checkMismatches requires that each Mismatch and NotInteger holds, with the reads before it, in some state
// that real time allows: one after the events of the transactions that had completed when it was invoked,
// and before the events of those that were invoked after it completed. states[index] precedes events[index].
func checkMismatches(txns []Txn, events []replayEvent, states []model, outcomes outcomeTable) error {
	for index := range txns {
		txn := &txns[index]
		if !txn.isMismatch() {
			continue
		}
		first, last := 0, len(events)
		for eventIndex, event := range events {
			if outcomes.getCompletion(event.txn) < txn.Invoked {
				first = eventIndex + 1
			}
			if event.txn.Invoked > txn.Completed {
				last = min(last, eventIndex)
			}
		}
		if !holdsInAny(txn, states[min(first, last):last+1]) {
			failure := txn.Operations[len(txn.Operations)-1]
			if failure.Kind == NotInteger {
				return fmt.Errorf("an add of txn %d found no integer, but was possible whenever its reads held", txn.StartTS)
			}
			return fmt.Errorf("the condition of txn %d on %q failed, but held whenever its reads did", txn.StartTS, failure.Key)
		}
	}
	return nil
}

func holdsInAny(txn *Txn, states []model) bool {
	for _, state := range states {
		if _, err := state.execute(txn, commitKinds); err == nil {
			return true
		}
	}
	return false
}
