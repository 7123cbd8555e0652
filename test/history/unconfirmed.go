package history

import (
	"fmt"
	"slices"
	"time"
)

// mayPrecedeStartTS reports whether txn need not have read the state at its StartTS.
func (t outcomeTable) mayPrecedeStartTS(txn *Txn) bool {
	return txn.IsUnconfirmed && t[txn.StartTS].state != Committed
}

// addLaterReads returns txns and, for each one that may precede its StartTS, a read-only transaction at that StartTS with
// the reads after its early read. So those reads and the StartTS itself are checked against real time like any others.
func addLaterReads(txns []Txn, outcomes outcomeTable) []Txn {
	result := slices.Clone(txns)
	for _, txn := range txns {
		if outcomes.mayPrecedeStartTS(&txn) && txn.EarlyOperationCount > 0 {
			reads := txn.listStoreReads(txn.EarlyOperationCount)
			result = append(result, Txn{StartTS: txn.StartTS, Invoked: txn.Invoked, Completed: txn.Completed, Operations: reads})
		}
	}
	return result
}

// findObservationTimes returns, per event, when a report or a read at a StartTS first showed its commit.
func findObservationTimes(events []replayEvent, outcomes outcomeTable) []time.Duration {
	times, lastWriteIndexes := make([]time.Duration, len(events)), map[string]int{}
	for index, event := range events {
		times[index] = outcomes.getCompletion(event.txn)
		if event.isCommit {
			for _, operation := range event.txn.Operations {
				if operation.isWrite() {
					lastWriteIndexes[operation.Key] = index
				}
			}
		} else if !event.txn.IsUnconfirmed { // An early read may have seen an earlier version with an equal value.
			reader := Txn{Operations: event.txn.listStoreReads(0)}
			for key, writeIndex := range lastWriteIndexes {
				if reader.readsWrite(Operation{Kind: Put, Key: key}) {
					times[writeIndex] = min(times[writeIndex], event.txn.Completed)
				}
			}
		}
	}
	return times
}

// checkUnconfirmedReads requires that the reads of each such transaction match one state up to its
// StartTS, which includes every write of those keys that any client knew when it was invoked. states[index]
// precedes events[index].
func checkUnconfirmedReads(txns []Txn, events []replayEvent, states []model, outcomes outcomeTable) error {
	observationTimes := findObservationTimes(events, outcomes)
	for index := range txns {
		txn := &txns[index]
		if !outcomes.mayPrecedeStartTS(txn) {
			continue
		}
		first, last := 0, 0
		for eventIndex, event := range events {
			if event.isCommit && observationTimes[eventIndex] < txn.Invoked && slices.ContainsFunc(event.txn.Operations, txn.readsWrite) {
				first = eventIndex + 1
			}
			if event.ts <= txn.StartTS {
				last = eventIndex + 1
			}
		}
		if first > last || !holdsInAny(txn, states[first:last+1]) {
			return fmt.Errorf("the unconfirmed reads of txn %d are inconsistent or miss an earlier commit", txn.StartTS)
		}
	}
	return nil
}

// readsWrite reports whether write is a write of a key that the transaction has read or scanned.
func (t *Txn) readsWrite(write Operation) bool {
	return write.isWrite() && slices.ContainsFunc(t.Operations, func(read Operation) bool {
		return read.Kind == Read && read.Key == write.Key || read.Kind == Scan && read.Key <= write.Key && write.Key < read.End
	})
}

// findCommitTimes returns, per transaction, when a report or a read first showed its commit. It must precede
// collectConditions, because a condition is evaluated after Txn.Completed.
func (a *listAnalysis) findCommitTimes() []time.Duration {
	commitTimes := make([]time.Duration, len(a.txns))
	for index := range a.txns {
		commitTimes[index] = a.outcomes.getCompletion(&a.txns[index])
	}
	for index, reads := range a.reads {
		for _, version := range reads {
			if writer, exists := a.writers[version]; exists {
				commitTimes[writer] = min(commitTimes[writer], a.txns[index].Completed)
			}
		}
	}
	return commitTimes
}

// propagateCommitTimes lowers the time of each writer to that of any committed transaction whose condition it satisfied.
func (a *listAnalysis) propagateCommitTimes(commitTimes []time.Duration) {
	for isChanged := true; isChanged; {
		isChanged = false
		for index, reads := range a.reads {
			for _, version := range reads {
				if writer, exists := a.writers[version]; exists && commitTimes[index] < commitTimes[writer] {
					commitTimes[writer], isChanged = commitTimes[index], true
				}
			}
		}
	}
}

// checkEarlierAppends requires that no transaction misses an append that had committed when it was invoked.
func (a *listAnalysis) checkEarlierAppends(successors map[listVersion]int, commitTimes []time.Duration) error {
	for index, reads := range a.reads {
		for _, version := range reads {
			if successor, exists := successors[version]; exists && commitTimes[successor] < a.txns[index].Invoked {
				return fmt.Errorf("txn %d missed the earlier append of txn %d to %q", a.txns[index].StartTS, a.txns[successor].StartTS, version.key)
			}
		}
	}
	return nil
}
