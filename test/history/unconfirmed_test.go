package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The failed reader began after the commit of z, which is ordered after the unacknowledged commit of y.
func TestOnlyTheEarlyReadMayPrecedeStartTS(t *testing.T) {
	for earlyOperationCount, isValid := range map[int]bool{1: false, 2: true} {
		reader := newReader(6, readKey("x", ""), readKey("y", ""))
		reader.isUnconfirmed = true
		h := buildHistory(
			newWriter(1, 2, Committed, appendTo("y", "", 1)...),
			newWriter(4, 5, Committed, appendTo("z", "", 4)...),
			attempt{start: 3, end: 9, operations: []Operation{readKey("y", "1,"), readKey("z", "")}},
			reader,
		)
		h.Reports[0].Returned, h.Txns[3].EarlyOperationCount = 9, earlyOperationCount
		for _, err := range []error{h.Check(), h.CheckReplay(), h.CheckLinearizable(time.Minute)} {
			require.Equal(t, isValid, err == nil, "EarlyOperationCount %d: %v", earlyOperationCount, err)
		}
	}
}

func TestStartTSOfUnconfirmedReadFollowsRealTime(t *testing.T) {
	h := buildHistory(newWriter(2, 3, Committed, appendTo("y", "", 2)...), attempt{start: 1, invoked: 4, isUnconfirmed: true, operations: []Operation{readKey("x", "")}})
	h.Txns[1].EarlyOperationCount = 1
	require.ErrorContains(t, h.CheckReplay(), "began after")
}

func TestUnconfirmedReadMayNotMissAPutThatWasAlreadyRead(t *testing.T) {
	stale := newReader(4, readKey("y", ""))
	stale.isUnconfirmed = true
	writer := newWriter(1, 2, Committed, Operation{Kind: Put, Key: "x", Value: "new"}, Operation{Kind: Put, Key: "y", Value: "new"})
	h := buildHistory(writer, newReader(3, readKey("x", "new")), stale)
	h.Reports[0].Returned = 9
	require.ErrorContains(t, h.CheckReplay(), "miss an earlier commit")
}

func TestUnconfirmedReadMayNotMissACommitThatSatisfiedACondition(t *testing.T) {
	stale := newReader(5, readKey("y", ""))
	stale.isUnconfirmed = true
	h := buildHistory(newWriter(1, 2, Unknown, appendToBoth...), newConditionalAppend(3, 4, Committed, "1,"), stale)
	require.ErrorContains(t, h.Check(), "missed the earlier append")
}
