package history

import (
	"cmp"
	"fmt"
	"math"
	"time"
)

// never is later than every event.
const never = time.Duration(math.MaxInt64)

// outcome is the combination of one transaction's reports. The zero value is an unknown outcome.
type outcome struct {
	state    State // Unknown, Committed or Aborted.
	commitTS uint64
	knownAt  time.Duration // The first report of state.
}

type outcomeTable map[uint64]outcome

// getCompletion returns the time by which txn has taken effect, if it ever does.
func (t outcomeTable) getCompletion(txn *Txn) time.Duration {
	switch known := t[txn.StartTS]; {
	case known.state == Committed:
		return known.knownAt
	case !txn.hasWrites():
		return txn.Completed
	}
	return never
}

// mergeReports checks that all reports of a transaction agree, and that none says pending after
// another has told the outcome.
func (h *History) mergeReports() (outcomeTable, error) {
	outcomes := outcomeTable{}
	for _, report := range h.Reports {
		if report.State != Committed && report.State != Aborted {
			continue
		}
		known, exists := outcomes[report.StartTS]
		if !exists {
			known = outcome{state: report.State, knownAt: never}
		}
		known.commitTS, known.knownAt = cmp.Or(known.commitTS, report.CommitTS), min(known.knownAt, report.Returned)
		if known.state != report.State || report.CommitTS != 0 && report.CommitTS != known.commitTS {
			return nil, fmt.Errorf("txn %d has two outcomes: %v with commit timestamp %d, and %v with %d",
				report.StartTS, known.state, known.commitTS, report.State, report.CommitTS)
		}
		outcomes[report.StartTS] = known
	}
	for _, report := range h.Reports {
		// A transaction that its own coordinator gave up may be pending until the abort arrives.
		if known := outcomes[report.StartTS]; report.State == Pending && known.state == Committed && known.knownAt < report.Invoked {
			return nil, fmt.Errorf("txn %d was pending at %v, after it was reported committed at %v", report.StartTS, report.Invoked, known.knownAt)
		}
	}
	return outcomes, nil
}
