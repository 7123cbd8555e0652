package history

import (
	"errors"
	"time"

	"github.com/anishathalye/porcupine"
)

// ErrSearchTimeout reports that CheckLinearizable reached no verdict.
var ErrSearchTimeout = errors.New("the search for a serial order timed out")

// CheckLinearizable searches for a serial order of whole transactions, on an initially empty store,
// that agrees with real time. A writer with an unknown outcome may take effect or not.
func (h *History) CheckLinearizable(timeout time.Duration) error {
	outcomes, err := h.mergeReports()
	if err != nil {
		return err
	}
	var operations []porcupine.Operation
	txns := addLaterReads(h.Txns, outcomes)
	for index := range txns {
		if txn := &txns[index]; outcomes[txn.StartTS].state != Aborted || !txn.hasWrites() {
			operation := porcupine.Operation{Input: txn, Call: int64(txn.Invoked), Return: int64(outcomes.getCompletion(txn))}
			if outcomes.mayPrecedeStartTS(txn) {
				operation.Call = 0
			}
			operations = append(operations, operation)
		}
	}
	// Porcupine's interface is untyped.
	specification := porcupine.Model{
		Init:  func() any { return newModel() },
		Equal: func(a, b any) bool { return a.(model).isEqual(b.(model)) },
		Step: func(state, input, _ any) (bool, any) {
			txn := input.(*Txn)
			var ignoredKinds []OperationKind
			if txn.IsSnapshot && txn.hasWrites() {
				ignoredKinds = snapshotKinds
			}
			if after, err := state.(model).execute(txn, ignoredKinds); err == nil {
				return true, after
			}
			// An unknown outcome never completes, so ordering it last models an abort.
			return outcomes.getCompletion(txn) == never, state
		},
	}
	switch porcupine.CheckOperationsTimeout(specification, operations, timeout) {
	case porcupine.Illegal:
		return errors.New("no serial order of the transactions agrees with their reads and with real time")
	case porcupine.Unknown:
		return ErrSearchTimeout
	}
	return nil
}
