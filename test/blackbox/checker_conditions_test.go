package blackbox

import (
	"slices"
	"testing"

	"github.com/primakv/primakv"
)

// checkConditions requires each condition of a committed transaction to hold just below its commit timestamp.
func (c *checker) checkConditions(r *txnRecord) {
	for _, o := range r.Operations {
		if actual := c.getValue(o.Key, r.getCommitTS()-1); o.IsConditional && !isSameValue(actual, o.Expected) {
			c.addViolation(badCondition, r, "committed although key %q was %#v, expected %#v", o.Key, actual, o.Expected)
		}
	}
}

// checkAdds requires that each add of a committed transaction was possible just below its commit timestamp.
func (c *checker) checkAdds(r *txnRecord) {
	for _, key := range r.listAddedKeys() {
		if actual := c.getValue(key, r.getCommitTS()-1); !canAddTo(actual) {
			c.addViolation(badCondition, r, "added to key %q, which was %q", key, actual)
		}
	}
}

func canAddTo(value []byte) bool { return value == nil || len(value) == 8 }

// listAddedKeys returns the keys that r adds to, and neither puts nor deletes.
func (r *txnRecord) listAddedKeys() (keys []string) {
	for _, o := range r.Operations {
		isOverwrite := func(other operation) bool { return other.Key == o.Key && other.isWrite() && other.Kind != addKind }
		if o.Kind == addKind && !slices.ContainsFunc(r.Operations, isOverwrite) {
			keys = append(keys, o.Key)
		}
	}
	return keys
}

// checkMismatches requires each failed condition or add to have been impossible during the call,
// at a timestamp at which the reads of a serializable transaction also hold.
func (c *checker) checkMismatches(r *txnRecord) {
	for _, m := range r.Mismatches {
		failedKeys, isAccepted := r.listAddedKeys(), canAddTo
		if m.Key != "" {
			index := slices.IndexFunc(r.Operations, func(o operation) bool { return o.IsConditional && o.Key == m.Key })
			if index < 0 {
				c.addViolation(badCondition, r, "key %q has no condition that could fail", m.Key)
				continue
			}
			failedKeys, isAccepted = []string{m.Key}, func(value []byte) bool { return isSameValue(value, r.Operations[index].Expected) }
		}
		firstTS, lastTS := c.timeline.getLowerBound(m.Invoked), c.timeline.getUpperBound(m.Returned)
		isExplained := func(ts uint64) bool {
			return slices.ContainsFunc(failedKeys, func(key string) bool { return !isAccepted(c.getValue(key, ts)) }) &&
				(r.Isolation == primakv.Snapshot || c.explainsReads(r, ts))
		}
		keys := slices.Clone(failedKeys)
		for _, o := range r.listStoreReads() {
			keys = append(keys, c.listCoveredKeys(o)...)
		}
		if !slices.ContainsFunc(c.listStateTimestamps(keys, firstTS, lastTS), isExplained) {
			c.addViolation(badCondition, r, "a condition or add on %q failed, but was possible whenever the reads held from timestamp %d to %d", failedKeys, firstTS, lastTS)
		}
	}
}

// listStateTimestamps returns firstTS and each later timestamp through lastTS at which one of keys was written.
func (m *model) listStateTimestamps(keys []string, firstTS, lastTS uint64) []uint64 {
	timestamps := []uint64{firstTS}
	for _, key := range keys {
		for _, v := range m.versions[key][m.countVersions(key, firstTS):m.countVersions(key, max(firstTS, lastTS))] {
			timestamps = append(timestamps, v.commitTS)
		}
	}
	return timestamps
}

// TestCheckerComparesFailedConditionWithReads varies a failure that requires x to be absent, beside a commit of x and y.
func TestCheckerComparesFailedConditionWithReads(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name      string
		isValid   bool
		read      operation
		isolation primakv.Isolation
	}{
		{"outdated read", false, makeGet("y"), primakv.Serializable},
		{"outdated scan", false, operation{Kind: scanKind, Key: "y"}, primakv.Serializable},
		{"current read", true, makeGet("z"), primakv.Serializable},
		{"snapshot isolation", true, makeGet("y"), primakv.Snapshot},
	} {
		writer := &txnRecord{
			ID: primakv.TxnID{StartTS: 10}, Returned: 1, Operations: []operation{makePut("x", "new"), makePut("y", "new")},
			Reports: []report{{State: primakv.Committed, CommitTS: 30, Returned: 4}},
		}
		failed := &txnRecord{
			ID: primakv.TxnID{StartTS: 20}, Isolation: testCase.isolation, Invoked: 2, Returned: 3,
			Operations: []operation{testCase.read, {Kind: deleteKind, Key: "x", IsConditional: true}}, Mismatches: []mismatch{{"x", 3, 5}},
		}
		if counts := countViolations([]*txnRecord{writer, failed}); (len(counts) == 0) != testCase.isValid {
			t.Errorf("%s: the violations are %v, expected isValid = %t", testCase.name, counts, testCase.isValid)
		}
	}
}
