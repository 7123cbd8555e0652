package blackbox

import (
	"fmt"
	"time"

	"github.com/primakv/primakv"
)

// Kinds of violation.
const (
	badReply       = "undocumented reply"
	badOutcome     = "contradictory outcome"
	badRead        = "wrong read"
	missedConflict = "missed conflict"
	badCondition   = "wrong result of a condition"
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
	timeline   timeline
	violations []violation
	// observationTimes has the earliest time at which a client knew of each commit.
	observationTimes map[*txnRecord]time.Duration
}

func checkHistory(history []*txnRecord) []violation {
	m := buildModel(history)
	c := &checker{model: m, timeline: buildTimeline(history), observationTimes: m.findObservationTimes(history)}
	for _, r := range history {
		for _, message := range r.Errors {
			c.addViolation(badReply, r, "%s", message)
		}
		c.checkOutcome(r)
		c.checkReads(r, c.findReadTS(r))
		c.checkLaterReads(r)
		c.checkRealTimeOrder(r)
		c.checkMismatches(r)
		if r.getCommitTS() != 0 {
			c.checkConflicts(r)
			c.checkConditions(r)
			c.checkAdds(r)
		}
	}
	c.checkUniqueIDs(history)
	return c.violations
}

func (c *checker) addViolation(kind string, r *txnRecord, format string, arguments ...any) {
	c.violations = append(c.violations, violation{kind, r, fmt.Sprintf(format, arguments...)})
}

func (c *checker) checkUniqueIDs(history []*txnRecord) {
	owners := map[uint64]*txnRecord{}
	for _, r := range history {
		if owner := owners[r.ID.StartTS]; owner != nil && r.ID.StartTS != 0 {
			c.addViolation(badReply, r, "%s %v has the same StartTS", owner.Workload, owner.ID)
		}
		owners[r.ID.StartTS] = r
	}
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
