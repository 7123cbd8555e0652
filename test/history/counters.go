package history

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

// runningSum is a step function of time.
type runningSum []sumStep

type sumStep struct {
	at  time.Duration
	sum int64 // A delta until accumulate is called.
}

func (s runningSum) accumulate() {
	slices.SortFunc(s, func(a, b sumStep) int { return cmp.Compare(a.at, b.at) })
	for index := 1; index < len(s); index++ {
		s[index].sum += s[index-1].sum
	}
}

func (s runningSum) getSumBefore(at time.Duration) int64 {
	count, _ := slices.BinarySearchFunc(s, at, func(step sumStep, at time.Duration) int { return cmp.Compare(step.at, at) })
	if count == 0 {
		return 0
	}
	return s[count-1].sum
}

// counterBounds describes a key that is written by positive adds alone.
type counterBounds struct{ acknowledged, possible runningSum }

// checkCounters requires that a read includes the adds acknowledged before its transaction was
// invoked, and no more than those that were invoked before it completed and did not abort.
func checkCounters(txns []Txn, outcomes outcomeTable) error {
	counters := collectCounters(txns, outcomes)
	for _, txn := range txns {
		ownDeltas := map[string]int64{}
		for _, operation := range txn.Operations {
			bounds := counters[operation.Key]
			if operation.Kind == Add {
				ownDeltas[operation.Key] += operation.Delta
			}
			if operation.Kind != Read || bounds == nil {
				continue
			}
			value := decodeCounter(operation.Value) - ownDeltas[operation.Key]
			low, high := bounds.acknowledged.getSumBefore(txn.Invoked), bounds.possible.getSumBefore(txn.Completed+1)
			if value < low || value > high {
				return fmt.Errorf("txn %d read counter %q as %d, expected %d to %d", txn.StartTS, operation.Key, value, low, high)
			}
		}
	}
	return nil
}

func collectCounters(txns []Txn, outcomes outcomeTable) map[string]*counterBounds {
	counters, isExcluded := map[string]*counterBounds{}, map[string]bool{}
	for index, txn := range txns {
		for _, operation := range txn.Operations {
			if operation.isWrite() && (operation.Kind != Add || operation.Delta < 0) {
				isExcluded[operation.Key] = true
			}
			if operation.Kind != Add {
				continue
			}
			bounds := cmp.Or(counters[operation.Key], new(counterBounds))
			counters[operation.Key] = bounds
			if outcomes[txn.StartTS].state != Aborted {
				bounds.possible = append(bounds.possible, sumStep{txn.Invoked, operation.Delta})
				bounds.acknowledged = append(bounds.acknowledged, sumStep{outcomes.getCompletion(&txns[index]), operation.Delta})
			}
		}
	}
	for key, bounds := range counters {
		bounds.acknowledged.accumulate()
		bounds.possible.accumulate()
		if isExcluded[key] {
			delete(counters, key)
		}
	}
	return counters
}

// decodeCounter returns 0 for an absent key.
func decodeCounter(value string) int64 {
	var padded [8]byte
	copy(padded[:], value)
	return int64(binary.LittleEndian.Uint64(padded[:]))
}
