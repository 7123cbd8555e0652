package history

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tidwall/btree"
)

// model is the specification: an ordered map on which transactions run one at a time.
type model struct{ entries *btree.Map[string, string] }

func newModel() model { return model{new(btree.Map[string, string])} }

// snapshotKinds are the operations that need not hold at the commit under snapshot isolation.
var snapshotKinds = []OperationKind{Read, Scan}

// commitKinds are the operations that need not hold at the snapshot.
var commitKinds = []OperationKind{Expect, Add}

// execute returns the state after txn, and an error if one of its operations, other than those of
// ignoredKinds, differs from the model.
func (m model) execute(txn *Txn, ignoredKinds []OperationKind) (model, error) {
	after := model{m.entries.Copy()}
	var firstErr error
	for _, operation := range txn.Operations {
		if err := after.executeOperation(operation); err != nil && firstErr == nil && !slices.Contains(ignoredKinds, operation.Kind) {
			firstErr = fmt.Errorf("txn %d %w", txn.StartTS, err)
		}
	}
	return after, firstErr
}

func (m model) executeOperation(operation Operation) error {
	value, found := m.entries.Get(operation.Key)
	switch operation.Kind {
	case Mismatch:
		if value == operation.Value && found == operation.Found {
			return fmt.Errorf("failed the condition that %q is %q (found %t), which holds", operation.Key, value, found)
		}
	case NotInteger:
		if !slices.ContainsFunc(operation.Entries, func(entry Entry) bool { return !m.canAdd(entry.Key) }) {
			return fmt.Errorf("found no integer, but each key of %q is an integer or absent", operation.Entries)
		}
	case Read, Expect:
		if value != operation.Value || found != operation.Found {
			return fmt.Errorf("read %q as %q (found %t), expected %q (found %t)", operation.Key, operation.Value, operation.Found, value, found)
		}
	case Scan:
		var expected []Entry
		m.entries.Ascend(operation.Key, func(key, value string) bool {
			if key < operation.End {
				expected = append(expected, Entry{key, value})
			}
			return key < operation.End
		})
		if !slices.Equal(expected, operation.Entries) {
			return fmt.Errorf("scanned [%q, %q) as %q, expected %q", operation.Key, operation.End, operation.Entries, expected)
		}
	case Put, Append:
		m.entries.Set(operation.Key, operation.Value)
	case Delete:
		m.entries.Delete(operation.Key)
	case Add:
		if !m.canAdd(operation.Key) {
			return fmt.Errorf("added to %q, whose value %q is not an integer", operation.Key, value)
		}
		m.entries.Set(operation.Key, string(binary.LittleEndian.AppendUint64(nil, uint64(decodeCounter(value)+operation.Delta))))
	}
	return nil
}

func (m model) canAdd(key string) bool {
	value, found := m.entries.Get(key)
	return !found || len(value) == 8
}

func (m model) isEqual(other model) bool {
	keys, values := m.entries.KeyValues()
	otherKeys, otherValues := other.entries.KeyValues()
	return slices.Equal(keys, otherKeys) && slices.Equal(values, otherValues)
}
