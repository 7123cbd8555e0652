package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The writer puts text into c, and appends to y, concurrently with the failed transaction.
func TestNotIntegerMustHoldTogetherWithTheReads(t *testing.T) {
	writer := newWriter(1, 3, Committed, append(appendTo("y", "", 1), Operation{Kind: Put, Key: "c", Value: "text"})...)
	addToAbsentKey := Operation{Kind: Add, Key: "d", Delta: 1}
	for name, test := range map[string]struct {
		failed  Txn
		isValid bool
	}{
		"no read":            {Txn{Operations: []Operation{addOne}}, true},
		"one of two adds":    {Txn{Operations: []Operation{addToAbsentKey, addOne}}, true},
		"current read":       {Txn{Operations: []Operation{readKey("y", "1,"), addOne}}, true},
		"snapshot isolation": {Txn{Operations: []Operation{readKey("y", ""), addOne}, IsSnapshot: true}, true},
		"outdated read":      {Txn{Operations: []Operation{readKey("y", ""), addOne}}, false},
		"outdated scan":      {Txn{Operations: []Operation{emptyScan, addOne}}, false},
		"absent key":         {Txn{Operations: []Operation{addToAbsentKey}}, false},
		"overwritten key":    {Txn{Operations: []Operation{{Kind: Delete, Key: "c"}, addOne}}, false},
		"no add":             {Txn{}, false},
	} {
		h := buildHistory(writer, attempt{start: 2, end: 5, state: Aborted, hasNoSnapshot: true, operations: NewNotIntegerTxn(test.failed, 0).Operations})
		require.Equal(t, test.isValid, h.CheckReplay() == nil, name)
		require.Equal(t, test.isValid, h.CheckLinearizable(time.Minute) == nil, name)
	}
}

func TestAddToTextMustNotCommit(t *testing.T) {
	for state, isValid := range map[State]bool{Committed: false, Aborted: true} {
		h := buildHistory(newWriter(1, 2, Committed, Operation{Kind: Put, Key: "c", Value: "text"}), newWriter(3, 4, state, addOne))
		require.Equal(t, isValid, h.CheckReplay() == nil, state)
		require.Equal(t, isValid, h.CheckLinearizable(time.Minute) == nil, state)
	}
}
