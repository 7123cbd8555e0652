package mvcc

const (
	// maxCarriedBytes limits the dirty items that a checkpoint does not write back, all of which
	// Open has to load.
	maxCarriedBytes = 24 << 20
	// While carrying values is futile, this fraction of the allowance shows when that ends.
	carrySampleDivisor = 16
)

// carryPolicy selects the dirty items that one checkpoint carries. It affects no result.
//
// An item that has changed above the safe point is likely to change again or to be deleted. That is
// false of a bulk load's values, which carrying would write twice. See journal/bulk-load.md.
type carryPolicy struct {
	safePoint, maxCommitTS Timestamp
	allowance              int // The bytes that may still be carried.
	maxValueBytes          int // Of live items.
	valueBytes             int

	// The previous checkpoint carried previousValueBytes of live items, none above previousMaxCommitTS.
	previousMaxCommitTS Timestamp
	previousValueBytes  int
	unchangedBytes      int // The part of them that has not changed since.
}

// planCarry returns the policy of the checkpoint that follows the one with previous.
func (s *Store) planCarry(previous carryPolicy) carryPolicy {
	// Carried items stay dirty. With their index entries, they must not reach the limit of NeedsCheckpoint.
	share := s.budget.getShare()
	allowance := min(maxCarriedBytes, share/4, s.cache.estimateItemBytes(share/3))
	next := carryPolicy{
		safePoint: s.safePoint, maxCommitTS: s.maxCommitTS, allowance: allowance, maxValueBytes: allowance,
		previousMaxCommitTS: previous.maxCommitTS, previousValueBytes: previous.valueBytes,
	}
	if isFutile := 16*previous.unchangedBytes > 15*previous.previousValueBytes; isFutile {
		next.maxValueBytes /= carrySampleDivisor
	}
	return next
}

// admit reports whether the checkpoint carries dirty. It is called once for each dirty item.
func (p *carryPolicy) admit(dirty *item) bool {
	size, valueBytes := int(dirty.size), 0
	if dirty.isLive {
		valueBytes = size
	}
	if dirty.commitTS <= p.previousMaxCommitTS {
		p.unchangedBytes += valueBytes
	}
	if dirty.commitTS <= p.safePoint || size > p.allowance || p.valueBytes+valueBytes > p.maxValueBytes {
		return false
	}
	p.allowance, p.valueBytes = p.allowance-size, p.valueBytes+valueBytes
	return true
}
