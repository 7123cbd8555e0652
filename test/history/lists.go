package history

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// listVersion is one value of an appended key. The empty list is the absent key.
type listVersion struct{ key, list string }

// listAnalysis infers the dependencies between transactions. A list names all earlier versions of
// its key, so the values alone give the version order.
type listAnalysis struct {
	txns        []Txn
	outcomes    outcomeTable
	keys        []string            // The appended keys in ascending order.
	writers     map[listVersion]int // The index of the transaction that wrote each version.
	reads       [][]listVersion     // Per transaction, its reads of other transactions' versions.
	isCommitted []bool              // Reported as committed, or read by another transaction.
}

func checkLists(txns []Txn, outcomes outcomeTable) error {
	a := &listAnalysis{txns: txns, outcomes: outcomes, writers: map[listVersion]int{}, isCommitted: make([]bool, len(txns))}
	keys := map[string]bool{}
	for index, txn := range txns {
		a.isCommitted[index] = outcomes[txn.StartTS].state == Committed
		for _, operation := range txn.Operations {
			if operation.Kind == Append {
				a.writers[listVersion{operation.Key, operation.Value}], keys[operation.Key] = index, true
			}
		}
	}
	a.keys = slices.Sorted(maps.Keys(keys))
	for index := range txns {
		if err := a.collectReads(&txns[index]); err != nil {
			return err
		}
	}
	commitTimes := a.findCommitTimes()
	if err := a.collectConditions(); err != nil {
		return err
	}
	a.propagateCommitTimes(commitTimes)
	successors, err := a.orderVersions()
	if err != nil {
		return err
	}
	return errors.Join(a.buildGraph(successors).checkAcyclic(txns), a.checkEarlierAppends(successors, commitTimes))
}

// expandReads returns the versions that operation saw. A scan also saw each missing key as absent.
func (a *listAnalysis) expandReads(operation Operation) (versions []listVersion) {
	first, isAppended := slices.BinarySearch(a.keys, operation.Key)
	switch {
	case operation.Kind == Read && isAppended:
		return []listVersion{{operation.Key, operation.Value}}
	case operation.Kind == Scan:
		lists := map[string]string{}
		for _, entry := range operation.Entries {
			lists[entry.Key] = entry.Value
		}
		for index := first; index < len(a.keys) && a.keys[index] < operation.End; index++ {
			versions = append(versions, listVersion{a.keys[index], lists[a.keys[index]]})
		}
	}
	return versions
}

func (a *listAnalysis) collectReads(txn *Txn) error {
	var reads []listVersion
	ownLists := map[string]string{}
	for _, operation := range txn.Operations {
		if operation.Kind == Append {
			ownLists[operation.Key] = operation.Value
		}
		for _, version := range a.expandReads(operation) {
			ownList, isOwn := ownLists[version.key]
			if isOwn && ownList != version.list {
				return fmt.Errorf("txn %d read %q as %q after it wrote %q", txn.StartTS, version.key, version.list, ownList)
			}
			if isOwn {
				continue
			}
			if err := a.markRead(version); err != nil {
				return fmt.Errorf("txn %d read %q as %q: %w", txn.StartTS, version.key, version.list, err)
			}
			reads = append(reads, version)
		}
	}
	a.reads = append(a.reads, reads)
	return nil
}

// collectConditions treats the conditions of committed transactions as reads. Each may show that
// another transaction has committed.
func (a *listAnalysis) collectConditions() error {
	isCollected := make([]bool, len(a.txns))
	for !slices.Equal(isCollected, a.isCommitted) {
		for index, txn := range a.txns {
			if isCollected[index] == a.isCommitted[index] {
				continue
			}
			isCollected[index] = true
			for _, operation := range txn.Operations {
				if _, isAppended := slices.BinarySearch(a.keys, operation.Key); operation.Kind != Expect || !isAppended {
					continue
				}
				version := listVersion{operation.Key, operation.Value}
				if err := a.markRead(version); err != nil {
					return fmt.Errorf("txn %d committed on the condition that %q is %q: %w", txn.StartTS, version.key, version.list, err)
				}
				a.reads[index] = append(a.reads[index], version)
			}
		}
	}
	return nil
}

// markRead checks that version may be visible, and concludes that its writer committed.
func (a *listAnalysis) markRead(version listVersion) error {
	if version.list == "" {
		return nil
	}
	writer, exists := a.writers[version]
	if !exists {
		return errors.New("no transaction wrote that value")
	}
	startTS := a.txns[writer].StartTS
	if a.outcomes[startTS].state == Aborted {
		return fmt.Errorf("its writer %d aborted", startTS)
	}
	for _, operation := range a.txns[writer].Operations {
		if operation.Kind == Append && operation.Key == version.key && len(operation.Value) > len(version.list) {
			return fmt.Errorf("that is an intermediate value of txn %d", startTS)
		}
	}
	a.isCommitted[writer] = true
	return nil
}

// orderVersions maps each version to the committed transaction that extended it.
func (a *listAnalysis) orderVersions() (map[listVersion]int, error) {
	successors := map[listVersion]int{}
	for index, txn := range a.txns {
		for _, operation := range txn.Operations {
			if operation.Kind != Append || !a.isCommitted[index] {
				continue
			}
			base := listVersion{operation.Key, dropLastElement(operation.Value)}
			if other, exists := successors[base]; exists {
				return nil, fmt.Errorf("lost append: txns %d and %d both extended %q from %q", a.txns[other].StartTS, txn.StartTS, base.key, base.list)
			}
			successors[base] = index
		}
	}
	return successors, nil
}

// buildGraph treats an uncommitted transaction as a read-only one, whose snapshot must be
// consistent too. A writer under snapshot isolation may precede what it read, so it has no
// anti-dependencies.
func (a *listAnalysis) buildGraph(successors map[listVersion]int) *graph {
	g := &graph{edges: make([][]int, len(a.txns))}
	for index, reads := range a.reads {
		for _, version := range reads {
			if version.list != "" {
				g.addEdge(a.writers[version], index)
			}
			if successor, exists := successors[version]; exists && (!a.txns[index].IsSnapshot || !a.isCommitted[index]) {
				g.addEdge(index, successor)
			}
		}
	}
	g.addRealTimeEdges(a.txns, a.outcomes)
	return g
}
