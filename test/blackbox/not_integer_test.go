package blackbox

import (
	"math/rand/v2"
	"testing"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/test/slowtest"
)

// TestNotIntegerHistory is TestHistory with adds to values whose type changes, on every path of a commit.
// The updaters run the usual programs, which testCorruptions needs.
func TestNotIntegerHistory(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	runScenario(t, scenario{
		listFaults: (*faultInjector).listNodeFaults, generateProgram: generateTypedProgram, generateUpdate: generateProgram, updaterCount: *updaterCount,
	})
}

// generateTypedProgram mostly changes a value between text, an integer and absent, together with its version key, or adds
// to that value. An add that has read the version key must therefore conflict with a change, and not report the new type.
func generateTypedProgram(random *rand.Rand) program {
	g := generator{random, -1}
	if g.IntN(3) == 0 {
		return generateProgram(random)
	}
	tag := []string{"t/{0}/", "t/{1}/", "t/"}[g.IntN(3)]
	versionKey, valueKey := tag+"version", tag+"value"
	writeVersion, add := g.generatePut(versionKey), g.generateAdd(valueKey)
	p := []program{
		{shape: "write text", operations: []operation{writeVersion, g.generatePut(valueKey)}},
		{shape: "write integer", operations: []operation{writeVersion, {Kind: putKind, Key: valueKey, Value: encodeInteger(g.Int64())}}},
		{shape: "delete typed value", operations: []operation{writeVersion, {Kind: deleteKind, Key: valueKey}}},
		{shape: "typed add", operations: []operation{add, g.generateAdd(g.chooseKey("c", 2))}},
		{shape: "typed add after version", operations: []operation{makeGet(versionKey), add}},
		{shape: "typed add after value", operations: []operation{makeGet(valueKey), add}},
	}[g.IntN(6)]
	p.operations = append(p.operations, g.generatePut(g.generateUniqueKey("w")))
	if g.IntN(8) == 0 {
		p.isolation = primakv.Snapshot
	}
	return p
}

// TestCheckerComparesFailedAddWithReads varies a transaction that adds beside a commit of text to x and y.
func TestCheckerComparesFailedAddWithReads(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name    string
		isValid bool
		change  func(adder *txnRecord)
	}{
		{"current read", true, func(*txnRecord) {}},
		{"outdated read", false, func(adder *txnRecord) { adder.Operations[0] = makeGet("y") }},
		{"snapshot isolation", true, func(adder *txnRecord) { adder.Operations[0], adder.Isolation = makeGet("y"), primakv.Snapshot }},
		{"absent key", false, func(adder *txnRecord) { adder.Operations[1] = makeAdd("absent", 1) }},
		{"overwritten key", false, func(adder *txnRecord) { adder.Operations[0] = operation{Kind: deleteKind, Key: "x"} }},
		{"commit", false, func(adder *txnRecord) {
			adder.Mismatches, adder.Reports = nil, []report{{State: primakv.Committed, CommitTS: 40, Returned: 5}}
		}},
	} {
		writer := &txnRecord{
			ID: primakv.TxnID{StartTS: 10}, Returned: 1, Operations: []operation{makePut("x", "text"), makePut("y", "text")},
			Reports: []report{{State: primakv.Committed, CommitTS: 30, Returned: 4}},
		}
		adder := &txnRecord{
			ID: primakv.TxnID{StartTS: 20}, Invoked: 2, Returned: 3,
			Operations: []operation{makeGet("z"), makeAdd("x", 1)}, Mismatches: []mismatch{{Invoked: 3, Returned: 5}},
		}
		testCase.change(adder)
		if counts := countViolations([]*txnRecord{writer, adder}); (len(counts) == 0) != testCase.isValid {
			t.Errorf("%s: the violations are %v, expected isValid = %t", testCase.name, counts, testCase.isValid)
		}
	}
}
