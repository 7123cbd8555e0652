package blackbox

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/primakv/primakv"
)

// Kinds of violation.
const (
	badReply       = "undocumented reply"
	badOutcome     = "contradictory outcome"
	badRead        = "wrong read"
	missedConflict = "missed conflict"
	badOrder       = "real-time order"
)

type violation struct {
	kind    string
	record  *txnRecord
	message string
}

// checker tests whether the reported timestamps are a strictly serializable order of a history.
// It does not trust them: an order that explains every read and respects real time is a proof.
type checker struct {
	*model
	violations []violation
}

func checkHistory(history []*txnRecord) []violation {
	c := &checker{model: buildModel(history)}
	for _, r := range history {
		for _, message := range r.Errors {
			c.addViolation(badReply, r, "%s", message)
		}
		c.checkOutcome(r)
		c.checkReads(r)
		if r.getCommitTS() != 0 {
			c.checkConflicts(r)
		}
	}
	c.checkRealTimeOrder(history)
	return c.violations
}

func (c *checker) addViolation(kind string, r *txnRecord, format string, arguments ...any) {
	c.violations = append(c.violations, violation{kind, r, fmt.Sprintf(format, arguments...)})
}

// checkOutcome requires all reports to agree, and none to be pending once a decision was returned.
func (c *checker) checkOutcome(r *txnRecord) {
	commitTS := r.getCommitTS()
	if commitTS != 0 && commitTS <= r.ID.StartTS {
		c.addViolation(badOrder, r, "CommitTS %d is not above StartTS", commitTS)
	}
	for _, decision := range r.Reports {
		if decision.State == primakv.Pending {
			continue
		}
		if decision.State == primakv.Committed && (r.CannotCommit != "" || commitTS == 0) {
			c.addViolation(badOutcome, r, "%+v, but CommitTS is %d and CannotCommit is %q", decision, commitTS, r.CannotCommit)
		}
		for _, other := range r.Reports {
			mayBePending := other.State == primakv.Pending && other.Invoked < decision.Returned
			if other.State != decision.State && !mayBePending || other.CommitTS != 0 && other.CommitTS != commitTS {
				c.addViolation(badOutcome, r, "%+v contradicts %+v", other, decision)
			}
		}
	}
}

// checkRealTimeOrder requires each snapshot to include all that any client knew before it was requested.
func (c *checker) checkRealTimeOrder(history []*txnRecord) {
	type event struct {
		time      time.Duration
		timestamp uint64
		record    *txnRecord
		isBegin   bool
	}
	var events []event
	for _, r := range history {
		if r.ID.StartTS == 0 && len(r.Operations)+len(r.Reports) == 0 {
			continue // Txn.ID obtained no snapshot, as in a failed Begin, and no later call succeeded.
		}
		events = append(events, event{r.Invoked, r.ID.StartTS, r, true}, event{r.Returned, r.ID.StartTS, r, false})
		for _, report := range r.Reports {
			if report.State == primakv.Committed {
				events = append(events, event{report.Returned, r.getCommitTS(), r, false})
			}
		}
	}
	slices.SortFunc(events, func(a, b event) int { return cmp.Compare(a.time, b.time) })
	var latest event
	for _, e := range events {
		switch {
		case e.isBegin && e.timestamp < latest.timestamp && e.time > latest.time:
			c.addViolation(badOrder, e.record, "began after %v had returned timestamp %d", latest.record.ID, latest.timestamp)
		case !e.isBegin && e.timestamp > latest.timestamp:
			latest = e
		}
	}
}
