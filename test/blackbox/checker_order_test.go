package blackbox

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/primakv/primakv"
)

type event struct {
	time      time.Duration
	timestamp uint64
}

// timeline relates real time to timestamps. Both slices ascend in both fields.
type timeline struct {
	completions []event // The highest timestamp that a call had returned by each time.
	invocations []event // The lowest snapshot among the transactions that began from each time on.
}

// getEffectiveSnapshot returns the highest timestamp that r is ordered after, or false if it had no effect.
func (r *txnRecord) getEffectiveSnapshot() (uint64, bool) {
	if r.HasNoSnapshot {
		return r.getCommitTS() - 1, r.getCommitTS() != 0
	}
	if r.HasLateID && r.ID.StartTS == 0 {
		return 0, r.IsResult // Its first read failed, possibly after buffered writes.
	}
	// StartTS is 0 if Txn.ID obtained no snapshot, and then no later call may succeed.
	return r.ID.StartTS, r.ID.StartTS != 0 || len(r.Operations)+len(r.Reports) > 0
}

func buildTimeline(history []*txnRecord) timeline {
	l := timeline{[]event{{math.MinInt64, 0}}, []event{{math.MaxInt64, math.MaxUint64}}}
	for _, r := range history {
		if timestamp, ok := r.getEffectiveSnapshot(); ok {
			l.invocations = append(l.invocations, event{r.Invoked, timestamp})
		}
		if !r.HasNoSnapshot {
			l.completions = append(l.completions, event{r.Returned, r.ID.StartTS})
		}
		for _, report := range r.Reports {
			if report.State == primakv.Committed {
				l.completions = append(l.completions, event{report.Returned, r.getCommitTS()})
			}
		}
	}
	compareTimes := func(a, b event) int { return cmp.Compare(a.time, b.time) }
	slices.SortFunc(l.completions, compareTimes)
	slices.SortFunc(l.invocations, compareTimes)
	for index := 1; index < len(l.completions); index++ {
		l.completions[index].timestamp = max(l.completions[index].timestamp, l.completions[index-1].timestamp)
	}
	for index := len(l.invocations) - 2; index >= 0; index-- {
		l.invocations[index].timestamp = min(l.invocations[index].timestamp, l.invocations[index+1].timestamp)
	}
	return l
}

// getLowerBound returns the lowest timestamp at which a call that began at invoked may read.
func (l timeline) getLowerBound(invoked time.Duration) uint64 {
	return l.completions[sort.Search(len(l.completions), func(i int) bool { return l.completions[i].time >= invoked })-1].timestamp
}

// getUpperBound returns the highest timestamp at which a call that ended at returned may have read.
func (l timeline) getUpperBound(returned time.Duration) uint64 {
	return l.invocations[sort.Search(len(l.invocations), func(i int) bool { return l.invocations[i].time > returned })].timestamp
}

// checkRealTimeOrder requires r to follow all that any client knew before r began.
func (c *checker) checkRealTimeOrder(r *txnRecord) {
	bound := c.timeline.getLowerBound(r.Invoked)
	if timestamp, ok := r.getEffectiveSnapshot(); ok && timestamp < bound {
		c.addViolation(badOrder, r, "follows timestamp %d, but began after a call had returned timestamp %d", timestamp, bound)
	}
}
