package mvcc

const (
	// maxDeferredBytes limits the dirty items that a checkpoint chooses not to write back, all of
	// which Open has to load.
	maxDeferredBytes = 24 << 20
	// While deferring values is ineffective, this fraction of the allowance shows when that ends.
	deferralSampleDivisor = 16
)

// deferralPolicy selects the dirty items whose write-back one checkpoint defers. It affects no result.
//
// An item that has changed above the safe point is likely to change again or to be deleted. That is
// false of a bulk load's values, which deferring would write twice. See journal/bulk-load.md.
type deferralPolicy struct {
	safePoint, maxCommitTS Timestamp
	allowance              int // The bytes that may still be deferred.
	maxValueBytes          int // Of live items.
	valueBytes             int

	// The previous checkpoint deferred previousValueBytes of live items, none above previousMaxCommitTS.
	previousMaxCommitTS Timestamp
	previousValueBytes  int
	unchangedBytes      int // The part of them that has not changed since.
}

// planDeferral returns the policy of the checkpoint that follows the one with previous.
func (s *Store) planDeferral(previous deferralPolicy) deferralPolicy {
	// Deferred items stay dirty. With their index entries, they must not reach the limit of NeedsCheckpoint.
	share := s.budget.getShare()
	allowance := min(maxDeferredBytes, share/4, s.cache.estimateItemBytes(share/3))
	next := deferralPolicy{
		safePoint: s.safePoint, maxCommitTS: s.maxCommitTS, allowance: allowance, maxValueBytes: allowance,
		previousMaxCommitTS: previous.maxCommitTS, previousValueBytes: previous.valueBytes,
	}
	if isIneffective := 16*previous.unchangedBytes > 15*previous.previousValueBytes; isIneffective {
		next.maxValueBytes /= deferralSampleDivisor
	}
	return next
}

// tryDefer reports whether the checkpoint defers dirty. It is called once for each dirty item.
func (p *deferralPolicy) tryDefer(dirty *item) bool {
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
