package history

import (
	"fmt"
	"slices"
	"time"
)

// NewMismatchTxn returns what the failure of the condition of failed on key asserts: that at one point until
// completed, key had another value and, if failed is serializable, its reads of the store still held.
func NewMismatchTxn(failed Txn, key string, completed time.Duration) Txn {
	txn := Txn{StartTS: failed.StartTS, Invoked: failed.Invoked, Completed: completed, HasNoSnapshot: true}
	var mismatch Operation
	for index, operation := range failed.Operations {
		reader := Txn{Operations: []Operation{operation}}
		switch {
		case operation.Kind == Expect && operation.Key == key:
			mismatch = operation
			mismatch.Kind = Mismatch
		case !failed.IsSnapshot && slices.Contains(snapshotKinds, operation.Kind) && !slices.ContainsFunc(failed.Operations[:index], reader.readsWrite):
			txn.Operations = append(txn.Operations, operation)
		}
	}
	if mismatch.Kind != Mismatch {
		panic(fmt.Sprintf("txn %d has no condition on key %q", failed.StartTS, key))
	}
	txn.Operations = append(txn.Operations, mismatch)
	return txn
}

// checkMismatches requires that each Mismatch holds, with the reads before it, in some state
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
			return fmt.Errorf("the condition of txn %d on %q failed, but held whenever its reads did", txn.StartTS, txn.Operations[len(txn.Operations)-1].Key)
		}
	}
	return nil
}

func holdsInAny(txn *Txn, states []model) bool {
	for _, state := range states {
		if _, err := state.execute(txn, []OperationKind{Expect}); err == nil {
			return true
		}
	}
	return false
}
