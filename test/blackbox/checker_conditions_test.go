package blackbox

import "slices"

// checkConditions requires each condition of a committed transaction to hold just below its commit timestamp.
func (c *checker) checkConditions(r *txnRecord) {
	for _, o := range r.Operations {
		if actual := c.getValue(o.Key, r.getCommitTS()-1); o.IsConditional && !isSameValue(actual, o.Expected) {
			c.addViolation(badCondition, r, "committed although key %q was %#v, expected %#v", o.Key, actual, o.Expected)
		}
	}
}

// checkMismatches requires the key of each failed condition to have had another value during the call.
func (c *checker) checkMismatches(r *txnRecord) {
	for _, m := range r.Mismatches {
		index := slices.IndexFunc(r.Operations, func(o operation) bool { return o.IsConditional && o.Key == m.Key })
		if index < 0 {
			c.addViolation(badCondition, r, "key %q has no condition that could fail", m.Key)
			continue
		}
		expected := r.Operations[index].Expected
		firstTS, lastTS := c.timeline.getLowerBound(m.Invoked), c.timeline.getUpperBound(m.Returned)
		isMismatch := func(v version) bool { return v.commitTS <= lastTS && !isSameValue(v.value, expected) }
		if isSameValue(c.getValue(m.Key, firstTS), expected) && !slices.ContainsFunc(c.versions[m.Key][c.countVersions(m.Key, firstTS):], isMismatch) {
			c.addViolation(badCondition, r, "the condition on key %q failed, but held from timestamp %d to %d", m.Key, firstTS, lastTS)
		}
	}
}
