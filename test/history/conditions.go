package history

import "fmt"

// checkMismatches requires that each Mismatch holds in some state that real time allows: one after
// the events of the transactions that had completed when it was invoked, and before the events of
// those that were invoked after it completed. states[index] precedes events[index].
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
			return fmt.Errorf("the condition of txn %d on %q failed, but held throughout the transaction", txn.StartTS, txn.Operations[0].Key)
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
