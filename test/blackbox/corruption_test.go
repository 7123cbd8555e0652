package blackbox

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/primakv/primakv"
)

// corruption changes a copy of one committed, serializable record in a way that the checker must detect.
type corruption struct {
	name, expectedKind string
	apply              func(r *txnRecord)
}

var corruptions = []corruption{
	{"lost commit", badRead, func(r *txnRecord) { r.Operations = r.Operations[:len(r.Operations)-1] }},
	{"aborted write is visible", badRead, func(r *txnRecord) { r.Reports = []report{{State: primakv.Aborted}} }},
	{"wrong value", badRead, func(r *txnRecord) { r.Operations[0].Value = []byte("never written") }},
	{"scan omits all keys", badRead, func(r *txnRecord) { r.Operations = append(r.Operations, operation{Kind: scanKind}) }},
	{"both outcomes", badOutcome, func(r *txnRecord) { r.addReport("Abort", 0, primakv.Outcome{State: primakv.Aborted}) }},
	{"pending after commit", badOutcome, func(r *txnRecord) { r.addReport("Resolve", getElapsedTime(), primakv.Outcome{}) }},
	{"commit after refusal", badOutcome, func(r *txnRecord) { r.CannotCommit = "conflict" }},
	{"stale snapshot", badOrder, func(r *txnRecord) { r.Invoked = getElapsedTime() }},
	{"stale commit without a snapshot", badOrder, func(r *txnRecord) { r.HasNoSnapshot, r.Invoked = true, getElapsedTime() }},
	{"commit despite a mismatch", badCondition, func(r *txnRecord) {
		r.Operations[2].IsConditional, r.Operations[2].Expected = true, []byte("never written")
	}},
	{"mismatch with a future value", badCondition, func(r *txnRecord) {
		r.Operations[3].IsConditional, r.Operations[3].Expected = true, nil
		r.Mismatches = []mismatch{{r.Operations[3].Key, 0, 0}}
	}},
	{"write skew", missedConflict, func(r *txnRecord) {
		// Keep the reads and the write-once key, and commit after every other transaction.
		r.Operations = slices.Delete(r.Operations, 2, 3)
		r.Reports = []report{{State: primakv.Committed, CommitTS: 1 << 62, Returned: getElapsedTime()}}
	}},
}

func countViolations(history []*txnRecord) map[string]int {
	counts := map[string]int{}
	for _, v := range checkHistory(history) {
		counts[v.kind]++
	}
	return counts
}

// recordCorruptionTarget commits the transactions that testCorruptions needs, which the random load of a slow run may lack.
func recordCorruptionTarget(t *testing.T, client *primakv.Client) []*txnRecord {
	ctx, cancel := context.WithTimeout(t.Context(), livenessTimeout)
	defer cancel()
	w := &worker{clients: []*primakv.Client{client}, random: rand.New(rand.NewPCG(*seed, 1<<35))}
	g := generator{w.random, -1}
	first, second := g.generateUniqueKey("r"), g.generateUniqueKey("r")
	for _, p := range []program{
		{shape: "write-skew", operations: []operation{makeGet(first), makeGet(second), g.generatePut(first), g.generatePut(g.generateUniqueKey("w"))}},
		{shape: "blind-write", operations: []operation{g.generatePut(first), g.generatePut(g.generateUniqueKey("w"))}},
	} {
		for isCommitted := false; !isCommitted; { // recordUpdate rolls some transactions back at random.
			requireNoError(t, w.recordUpdate(ctx, p))
			isCommitted = w.history[len(w.history)-1].CannotCommit == ""
		}
	}
	return w.history
}

// testCorruptions requires each corruption of a recorded history to add a violation.
func testCorruptions(t *testing.T, history []*txnRecord) {
	m := buildModel(history)
	index := slices.IndexFunc(history, func(r *txnRecord) bool {
		return r.Workload == "Update write-skew" && r.Isolation == primakv.Serializable && r.getCommitTS() != 0 &&
			slices.ContainsFunc(m.versions[r.Operations[0].Key], func(v version) bool {
				return v.commitTS > r.getCommitTS() && v.value != nil
			})
	})
	if index < 0 {
		t.Fatal("the history has no committed write-skew program whose first key was overwritten")
	}
	originalCounts := countViolations(history)
	for _, c := range corruptions {
		original := history[index]
		corrupted := slices.Clone(history)
		corrupted[index] = &txnRecord{
			ID: original.ID, Invoked: original.Invoked, Returned: original.Returned,
			Operations: slices.Clone(original.Operations), Reports: slices.Clone(original.Reports),
		}
		c.apply(corrupted[index])
		if countViolations(corrupted)[c.expectedKind] <= originalCounts[c.expectedKind] {
			t.Errorf("corruption %q caused no violation of kind %q", c.name, c.expectedKind)
		}
	}
}
