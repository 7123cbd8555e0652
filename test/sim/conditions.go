package sim

import (
	"errors"
	"slices"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/test/history"
)

// newConditionalStep writes key on the condition that it has the value that any client last saw or
// wrote, which is often out of date. It does nothing if the attempt has written key.
func newConditionalStep(kind history.OperationKind, key string) step {
	return func(a *attempt, next func()) {
		if !slices.ContainsFunc(a.writtenKeys, func(written []byte) bool { return string(written) == key }) {
			expected, isFound := a.sim.lastSeenValues[key]
			a.recordOperation(history.Operation{Kind: history.Expect, Key: key, Value: expected, Found: isFound})
			write := drawWrite(a.Rand(), kind, key)
			if kind == history.Append {
				a.sim.elementCount++
				write.Value = history.AppendElement(expected, a.sim.elementCount)
			}
			a.write(write)
		}
		next()
	}
}

// rememberValues updates lastSeenValues from operations that succeeded.
func (s *simulation) rememberValues(operations ...history.Operation) {
	for _, operation := range operations {
		switch kind := operation.Kind; {
		case kind == history.Put, kind == history.Append, kind == history.Read && operation.Found:
			s.lastSeenValues[operation.Key] = operation.Value
		case kind == history.Delete, kind == history.Read:
			delete(s.lastSeenValues, operation.Key)
		}
	}
}

// recordMismatch adds what err asserts to the history, if it reports a failed condition or add of failed.
func (s *simulation) recordMismatch(failed history.Txn, err error) {
	if mismatch, ok := errors.AsType[*coordinator.ConditionFailedError](err); ok {
		s.history.RecordTxn(history.NewMismatchTxn(failed, string(mismatch.Key), s.scheduler.Now()))
	} else if errors.Is(err, coordinator.ErrNotInteger) {
		s.coverage["client was told ErrNotInteger"]++
		s.history.RecordTxn(history.NewNotIntegerTxn(failed, s.scheduler.Now()))
	}
}
