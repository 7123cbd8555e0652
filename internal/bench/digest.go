package bench

import "github.com/primakv/primakv/internal/bench/claim"

// digest summarizes a multiset of fingerprints in constant space. It does not depend on the order
// of the changes or on which generator made them, and a multiplicity may be negative meanwhile.
// Different multisets have equal digests with a probability of about 2^-64.
type digest struct {
	Count int64
	Sum   uint64
}

func (d *digest) add(fingerprint uint64, multiplicity int64) {
	d.Count += multiplicity
	d.Sum += fingerprint * uint64(multiplicity)
}

func (d *digest) merge(other digest) {
	d.Count += other.Count
	d.Sum += other.Sum
}

func hashUint64(x uint64) uint64 { return claim.HashUint64(x) }
