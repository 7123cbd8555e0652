package blackbox

import (
	"slices"
	"testing"
	"time"

	"github.com/primakv/primakv"
)

// mayHaveOlderSnapshot reports whether r may have ended with an unconfirmed early read.
func (r *txnRecord) mayHaveOlderSnapshot() bool {
	return r.HasLateID && r.Isolation == primakv.Serializable && !r.IsResult && r.getCommitTS() == 0
}

// listStoreReads omits the gets that r's own puts and deletes answered.
func (r *txnRecord) listStoreReads() (reads []operation) {
	for index, o := range r.Operations {
		isOverwrite := func(earlier operation) bool {
			return earlier.Key == o.Key && earlier.isWrite() && earlier.Kind != addKind
		}
		if !o.isWrite() && !slices.ContainsFunc(r.Operations[:index], isOverwrite) {
			reads = append(reads, o)
		}
	}
	return reads
}

// findObservationTimes returns when each commit was first reported, or one of its values first read or compared.
func (m *model) findObservationTimes(history []*txnRecord) map[*txnRecord]time.Duration {
	times := map[*txnRecord]time.Duration{}
	recordTime := func(writer *txnRecord, returned time.Duration) {
		if earliest, isFound := times[writer]; !isFound || returned < earliest {
			times[writer] = returned
		}
	}
	for _, r := range history {
		for _, report := range r.Reports {
			if report.State == primakv.Committed {
				recordTime(r, report.Returned)
				for _, writer := range m.listConditionWriters(r) {
					recordTime(writer, report.Returned)
				}
			}
		}
		if r.HasLateID {
			continue // It may have read an earlier version with an equal value.
		}
		for _, o := range r.listStoreReads() {
			if count := m.countVersions(o.Key, r.ID.StartTS); count > 0 {
				recordTime(m.versions[o.Key][count-1].writer, r.Returned)
			}
		}
	}
	return times
}

// listConditionWriters returns the transactions whose values satisfied the conditions of r, if r has a commit timestamp.
func (m *model) listConditionWriters(r *txnRecord) (writers []*txnRecord) {
	for _, o := range r.Operations {
		if count := m.countVersions(o.Key, max(r.getCommitTS(), 1)-1); o.IsConditional && count > 0 {
			writers = append(writers, m.versions[o.Key][count-1].writer)
		}
	}
	return writers
}

// checkLaterReads requires StartTS for each read that cannot be early, also in a failed attempt.
func (c *checker) checkLaterReads(r *txnRecord) {
	if r.mayHaveOlderSnapshot() {
		operations := slices.DeleteFunc(slices.Clone(r.Operations), func(o operation) bool { return !o.isWrite() && !o.IsAtStartTS })
		c.checkReads(&txnRecord{Workload: r.Workload, ID: r.ID, Operations: operations}, r.ID.StartTS)
	}
}

func (m *model) explainsReads(r *txnRecord, readTS uint64) bool {
	trial := checker{model: m}
	trial.checkReads(r, readTS)
	return len(trial.violations) == 0
}

// findReadTS returns StartTS, or for a failed attempt a lower timestamp that explains all of its reads.
// That timestamp covers each commit of the read keys that any client knew before r began.
func (c *checker) findReadTS(r *txnRecord) uint64 {
	startTS := r.ID.StartTS
	if !r.mayHaveOlderSnapshot() || c.explainsReads(r, startTS) {
		return startTS
	}
	var lowestTS uint64
	var candidates []uint64
	for _, o := range r.listStoreReads() {
		for _, key := range c.listCoveredKeys(o) {
			for _, v := range slices.Backward(c.versions[key][:c.countVersions(key, startTS)]) {
				if c.observationTimes[v.writer] < r.Invoked {
					lowestTS = max(lowestTS, v.commitTS)
					break
				}
				candidates = append(candidates, v.commitTS-1)
			}
		}
	}
	for _, readTS := range candidates {
		if readTS >= lowestTS && c.explainsReads(r, readTS) {
			return readTS
		}
	}
	return startTS
}

func logEarlyReads(t *testing.T, history []*txnRecord) {
	m, attemptCount, commitCount, olderSnapshotCount := buildModel(history), 0, 0, 0
	for _, r := range history {
		if !r.HasLateID {
			continue
		}
		if attemptCount++; r.getCommitTS() != 0 {
			commitCount++
		} else if !m.explainsReads(r, r.ID.StartTS) {
			olderSnapshotCount++
		}
	}
	t.Logf("reads before Txn.ID: %d attempts, %d committed, %d failed with an older snapshot", attemptCount, commitCount, olderSnapshotCount)
}

// TestCheckerLimitsOlderSnapshots varies a reader with StartTS 30 that misses the commit of x and y at 20.
func TestCheckerLimitsOlderSnapshots(t *testing.T) {
	t.Parallel()
	newValue := operation{Kind: getKind, Key: "y", Value: []byte("new")}
	for _, testCase := range []struct {
		name    string
		isValid bool
		change  func(writer, reader, other *txnRecord)
	}{
		{"concurrent commit", true, func(_, _, _ *txnRecord) {}},
		{"acknowledged commit", false, func(writer, _, _ *txnRecord) { writer.Reports[0].Returned = 2 }},
		{"commit that was read", false, func(_, _, other *txnRecord) { other.Operations = []operation{newValue} }},
		{"commit that satisfied a condition", false, func(_, _, other *txnRecord) {
			other.Operations = []operation{{Kind: putKind, Key: "z", Value: []byte("new"), IsConditional: true, Expected: []byte("new")}}
			other.Reports = []report{{State: primakv.Committed, CommitTS: 26, Returned: 3}}
		}},
		{"later read", false, func(_, reader, _ *txnRecord) { reader.Operations[1].IsAtStartTS = true }},
		{"partial commit", false, func(_, reader, _ *txnRecord) { reader.Operations[1] = newValue }},
		{"result of Update", false, func(_, reader, _ *txnRecord) { reader.IsResult = true }},
		{"committed reader", false, func(_, reader, _ *txnRecord) {
			reader.Reports = []report{{State: primakv.Committed, CommitTS: 40, Returned: 9}}
		}},
		{"snapshot isolation", false, func(_, reader, _ *txnRecord) { reader.Isolation = primakv.Snapshot }},
		{"ID before the reads", false, func(_, reader, _ *txnRecord) { reader.HasLateID = false }},
	} {
		writer := &txnRecord{
			ID: primakv.TxnID{StartTS: 10}, Returned: 1, Operations: []operation{makePut("x", "new"), makePut("y", "new"), makePut("z", "new")},
			Reports: []report{{State: primakv.Committed, CommitTS: 20, Returned: 9}},
		}
		other := &txnRecord{ID: primakv.TxnID{StartTS: 25}, Invoked: 2, Returned: 3}
		reader := &txnRecord{ID: primakv.TxnID{StartTS: 30}, Invoked: 4, Returned: 5, HasLateID: true, Operations: []operation{makeGet("x"), makeGet("y")}}
		testCase.change(writer, reader, other)
		if counts := countViolations([]*txnRecord{writer, reader, other}); (counts[badRead] == 0) != testCase.isValid {
			t.Errorf("%s: the violations are %v, expected isValid = %t", testCase.name, counts, testCase.isValid)
		}
	}
}
