package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// attempt describes a transaction whose timestamps are also its times, unless invoked is set.
type attempt struct {
	start, end    uint64
	invoked       time.Duration
	state         State
	isSnapshot    bool
	hasNoSnapshot bool
	isUnconfirmed bool
	operations    []Operation
}

func buildHistory(attempts ...attempt) *History {
	h := new(History)
	for _, a := range attempts {
		invoked := max(a.invoked, time.Duration(a.start))
		completed := max(invoked, time.Duration(a.end))
		h.RecordTxn(Txn{
			StartTS: a.start, Invoked: invoked, Completed: completed, Operations: a.operations,
			IsSnapshot: a.isSnapshot, HasNoSnapshot: a.hasNoSnapshot, IsUnconfirmed: a.isUnconfirmed,
		})
		report := Report{StartTS: a.start, Invoked: completed, Returned: completed, State: a.state}
		if a.state == Committed {
			report.CommitTS = a.end
		}
		h.RecordReport(report)
	}
	return h
}

func readKey(key, value string) Operation {
	return Operation{Kind: Read, Key: key, Value: value, Found: value != ""}
}

func appendTo(key, list string, element uint64) []Operation {
	return []Operation{readKey(key, list), {Kind: Append, Key: key, Value: AppendElement(list, element)}}
}

func newWriter(start, end uint64, state State, operations ...Operation) attempt {
	return attempt{start: start, end: end, state: state, operations: operations}
}

func newReader(start uint64, operations ...Operation) attempt {
	return attempt{start: start, end: start, operations: operations}
}

// newConditionalAppend returns a transaction without a snapshot that appends to x if that is list.
func newConditionalAppend(start, end uint64, state State, list string) attempt {
	operations := appendTo("x", list, start)
	operations[0].Kind = Expect
	return attempt{start: start, end: end, state: state, hasNoSnapshot: true, operations: operations}
}

// newMismatch returns the report that x was not list.
func newMismatch(start, end uint64, list string) attempt {
	operations := []Operation{{Kind: Mismatch, Key: "x", Value: list, Found: list != ""}}
	return attempt{start: start, end: end, state: Aborted, hasNoSnapshot: true, operations: operations}
}

var (
	appendToBoth = append(appendTo("x", "", 1), appendTo("y", "", 1)...)
	addOne       = Operation{Kind: Add, Key: "c", Delta: 1}
	emptyScan    = Operation{Kind: Scan, Key: "a", End: "z"}
	writeSkew    = []attempt{
		newWriter(1, 3, Committed, append(appendTo("x", "", 1), readKey("y", ""))...),
		newWriter(2, 4, Committed, append(appendTo("y", "", 2), readKey("x", ""))...),
	}
)

func TestInjectedBugsAreDetected(t *testing.T) {
	for name, attempts := range map[string][]attempt{
		"aborted read":       {newWriter(1, 2, Aborted, appendTo("x", "", 1)...), newReader(3, readKey("x", "1,"))},
		"intermediate read":  {newWriter(1, 3, Committed, append(appendTo("x", "", 1), appendTo("x", "1,", 2)...)...), newReader(2, readKey("x", "1,"))},
		"fabricated read":    {newWriter(1, 2, Committed, appendTo("x", "", 1)...), newReader(3, readKey("x", "9,"))},
		"lost append":        {newWriter(1, 3, Committed, appendTo("x", "", 1)...), newWriter(2, 4, Committed, appendTo("x", "", 2)...)},
		"lost commit":        {newWriter(1, 2, Committed, appendTo("x", "", 1)...), newReader(3, readKey("x", ""))},
		"stale timestamp":    {newWriter(2, 3, Committed, appendTo("x", "", 1)...), {start: 1, invoked: 4, operations: []Operation{readKey("x", "")}}},
		"partial commit":     {newWriter(1, 3, Committed, appendToBoth...), newReader(2, readKey("x", "1,"), readKey("y", ""))},
		"write skew":         writeSkew,
		"phantom":            {newWriter(1, 3, Committed, append([]Operation{emptyScan}, appendTo("x", "", 1)...)...), newWriter(2, 4, Committed, append([]Operation{emptyScan}, appendTo("y", "", 2)...)...)},
		"own write not seen": {newWriter(1, 2, Committed, append(appendTo("x", "", 1), readKey("x", ""))...)},
		"ignored condition":  {newConditionalAppend(1, 3, Committed, ""), newConditionalAppend(2, 4, Committed, "")},
		"aborted condition":  {newConditionalAppend(1, 2, Aborted, ""), newConditionalAppend(3, 4, Committed, "1,")},
		"lost add":           {newWriter(1, 2, Committed, addOne), newReader(3, readKey("c", ""))},
		"repeated add":       {newWriter(1, 2, Committed, addOne), newReader(3, readKey("c", "\x02\x00\x00\x00\x00\x00\x00\x00"))},
	} {
		t.Run(name, func(t *testing.T) {
			h := buildHistory(attempts...)
			for _, err := range []error{h.Check(), h.CheckReplay(), h.CheckLinearizable(time.Minute)} {
				require.Error(t, err)
				require.NotErrorIs(t, err, ErrUnsettled)
			}
		})
	}
}

func TestStaleResultsWithoutSnapshotAreDetected(t *testing.T) {
	lateWriter := newConditionalAppend(1, 2, Committed, "")
	lateWriter.invoked = 6
	for name, attempts := range map[string][]attempt{
		"mismatch with an older value": {newConditionalAppend(1, 2, Committed, ""), newMismatch(3, 4, "1,")},
		"mismatch with a later value":  {newMismatch(1, 2, ""), newConditionalAppend(3, 4, Committed, "")},
		"commit below a completed one": {
			newWriter(4, 5, Committed, appendTo("y", "", 4)...), lateWriter,
			{start: 3, end: 7, operations: []Operation{readKey("x", "1,"), readKey("y", "")}},
		},
	} {
		h := buildHistory(attempts...)
		require.Error(t, h.CheckReplay(), name)
		require.Error(t, h.CheckLinearizable(time.Minute), name)
	}
}

func TestUnconfirmedReadsMayMissOnlyConcurrentCommits(t *testing.T) {
	for name, test := range map[string]struct {
		acknowledgedAt time.Duration // Of the writer, which commits at 2.
		state          State
		x, y           string
		isValid        bool
	}{
		"concurrent commit missed":          {9, Aborted, "", "", true},
		"concurrent commit seen":            {9, Aborted, "1,", "1,", true},
		"concurrent commit partly seen":     {9, Aborted, "", "1,", false},
		"earlier commit missed":             {2, Aborted, "", "", false},
		"earlier commit missed by a commit": {2, Committed, "", "", false},
	} {
		reader := newWriter(3, 4, test.state, readKey("x", test.x), readKey("y", test.y), addOne)
		reader.isUnconfirmed = true
		h := buildHistory(newWriter(1, 2, Committed, appendToBoth...), reader)
		h.Reports[0].Returned = test.acknowledgedAt
		require.Equal(t, test.isValid, h.Check() == nil, name)
		require.Equal(t, test.isValid, h.CheckReplay() == nil, name)
	}
}

func TestUnconfirmedReadMayNotMissACommitThatWasAlreadyRead(t *testing.T) {
	for _, key := range []string{"x", "y"} {
		stale := newReader(4, readKey(key, ""))
		stale.isUnconfirmed = true
		h := buildHistory(newWriter(1, 2, Unknown, appendToBoth...), newReader(3, readKey("x", "1,")), stale)
		require.ErrorContains(t, h.Check(), "missed the earlier append", key)
	}
}

func TestMismatchMustHoldTogetherWithTheReads(t *testing.T) {
	for name, test := range map[string]struct {
		failed  Txn
		isValid bool
	}{
		"outdated read":      {Txn{Operations: []Operation{readKey("y", "")}}, false},
		"outdated scan":      {Txn{Operations: []Operation{emptyScan}}, false},
		"current read":       {Txn{Operations: []Operation{readKey("y", "1,")}}, true},
		"read of own write":  {Txn{Operations: []Operation{{Kind: Delete, Key: "y"}, readKey("y", "")}}, true},
		"snapshot isolation": {Txn{Operations: []Operation{readKey("y", "")}, IsSnapshot: true}, true},
	} {
		test.failed.Operations = append(test.failed.Operations, Operation{Kind: Expect, Key: "x"})
		mismatch := newMismatch(2, 5, "")
		mismatch.operations = NewMismatchTxn(test.failed, "x", 0).Operations
		h := buildHistory(newWriter(1, 3, Committed, appendToBoth...), mismatch)
		require.Equal(t, test.isValid, h.CheckReplay() == nil, name)
		require.Equal(t, test.isValid, h.CheckLinearizable(time.Minute) == nil, name)
	}
}

func TestValidHistoriesPass(t *testing.T) {
	snapshotSkew := []attempt{writeSkew[0], writeSkew[1]}
	snapshotSkew[0].isSnapshot, snapshotSkew[1].isSnapshot = true, true
	for _, attempts := range [][]attempt{
		{newWriter(1, 3, Committed, appendToBoth...), newReader(2, emptyScan), newReader(4, readKey("x", "1,"), readKey("y", "1,"))},
		{newWriter(1, 3, Committed, addOne), newWriter(2, 3, Aborted, addOne), newReader(4, readKey("c", "\x01\x00\x00\x00\x00\x00\x00\x00"))},
		snapshotSkew,
		{newConditionalAppend(2, 3, Committed, ""), newConditionalAppend(1, 4, Committed, "2,"), newConditionalAppend(5, 6, Aborted, "")},
		{newConditionalAppend(3, 4, Committed, ""), newMismatch(1, 5, ""), newMismatch(2, 6, "3,")},
	} {
		h := buildHistory(attempts...)
		require.NoError(t, h.Check())
		require.NoError(t, h.CheckReplay())
		require.NoError(t, h.CheckLinearizable(time.Minute))
	}
}

func TestUnknownOutcomeHasEitherResultButOnlyOne(t *testing.T) {
	writer := newWriter(1, 2, Unknown, appendToBoth...)
	for _, test := range []struct {
		first, second string
		isValid       bool
	}{{"", "", true}, {"1,", "1,", true}, {"", "1,", true}, {"1,", "", false}} {
		h := buildHistory(writer, newReader(3, readKey("x", test.first)), newReader(4, readKey("y", test.second)))
		require.Equal(t, test.isValid, h.Check() == nil, "%+v", test)
		require.Equal(t, test.isValid, h.CheckLinearizable(time.Minute) == nil, "%+v", test)
		require.ErrorIs(t, h.CheckReplay(), ErrUnsettled)
	}
}

func TestContradictoryReportsAreDetected(t *testing.T) {
	for _, report := range []Report{{State: Aborted}, {State: Committed, CommitTS: 9}, {State: Pending}} {
		h := buildHistory(newWriter(1, 2, Committed, appendToBoth...))
		report.StartTS, report.Invoked, report.Returned = 1, 5, 6
		h.RecordReport(report)
		require.Error(t, h.Check(), "%+v", report)
	}
}
