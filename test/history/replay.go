package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// ErrUnsettled reports that CheckReplay lacks the outcome or commit timestamp of a writer.
var ErrUnsettled = errors.New("a transaction's outcome is not known")

// replayEvent is a transaction's snapshot or commit.
type replayEvent struct {
	ts       uint64
	isCommit bool
	txn      *Txn
}

// CheckReplay takes the timestamps as the claimed serial order and verifies the claim: on an
// initially empty store, every read matches at its start timestamp, a serializable writer's reads
// match again at its commit timestamp, as do all conditions, and the order agrees with real time.
func (h *History) CheckReplay() error {
	outcomes, err := h.mergeReports()
	if err != nil {
		return err
	}
	var events []replayEvent
	txns := addLaterReads(h.Txns, outcomes)
	for index := range txns {
		txn := &txns[index]
		if !txn.HasNoSnapshot && !outcomes.mayPrecedeStartTS(txn) {
			events = append(events, replayEvent{txn.StartTS, false, txn})
		}
		switch known := outcomes[txn.StartTS]; {
		case !txn.hasWrites() || known.state == Aborted:
		case known.commitTS == 0:
			return fmt.Errorf("txn %d: %w", txn.StartTS, ErrUnsettled)
		default:
			events = append(events, replayEvent{known.commitTS, true, txn})
		}
	}
	slices.SortStableFunc(events, func(a, b replayEvent) int { return cmp.Compare(a.ts, b.ts) })
	states, err := replayEvents(events)
	if err := errors.Join(checkRealTimeOrder(events, outcomes), err); err != nil {
		return err
	}
	return errors.Join(checkMismatches(h.Txns, events, states, outcomes), checkUnconfirmedReads(h.Txns, events, states, outcomes))
}

// checkRealTimeOrder requires that no event is below a transaction that completed before its own began.
func checkRealTimeOrder(events []replayEvent, outcomes outcomeTable) error {
	var earliest replayEvent // The first to complete among the later events.
	earliestCompletion := never
	for _, event := range slices.Backward(events) {
		if earliestCompletion < event.txn.Invoked {
			return fmt.Errorf("txn %d began after txn %d completed with timestamp %d", event.txn.StartTS, earliest.txn.StartTS, earliest.ts)
		}
		if completion := outcomes.getCompletion(event.txn); completion < earliestCompletion {
			earliest, earliestCompletion = event, completion
		}
	}
	return nil
}

// getIgnoredKinds returns the operations that need not hold at the event.
func (e replayEvent) getIgnoredKinds() []OperationKind {
	switch {
	case !e.isCommit:
		return commitKinds
	case e.txn.IsSnapshot:
		return snapshotKinds
	}
	return nil
}

// replayEvents returns the state before each event, and the last state.
func replayEvents(events []replayEvent) (states []model, _ error) {
	state, lastCommitTS := newModel(), map[string]uint64{}
	for _, event := range events {
		states = append(states, state)
		after, err := state.execute(event.txn, event.getIgnoredKinds())
		if err != nil {
			return nil, fmt.Errorf("at timestamp %d: %w", event.ts, err)
		}
		if !event.isCommit {
			continue
		}
		for _, operation := range event.txn.Operations {
			other, isOverwrite := lastCommitTS[operation.Key], operation.isWrite() && operation.Kind != Add
			if isOverwrite && (other == event.ts || other > event.txn.StartTS && !event.txn.mayOverwriteUnseen(operation.Key)) {
				return nil, fmt.Errorf("txn %d overwrote the version of %q at %d, which it did not see", event.txn.StartTS, operation.Key, other)
			}
		}
		for _, operation := range event.txn.Operations {
			if operation.isWrite() {
				lastCommitTS[operation.Key] = event.ts
			}
		}
		state = after
	}
	return append(states, state), nil
}
