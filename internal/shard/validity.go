package shard

import (
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// This file serves early reads, which have no timestamp because their transaction is still waiting for
// its own. See journal/early-reads.md.

// chooseReadTS returns requestedTS, or if that is 0, a timestamp of at least sinceTS that covers every
// commit known to the leader. It returns 0 if the leader cannot read there at once.
func (l *leader) chooseReadTS(requestedTS, sinceTS keyspace.Timestamp) keyspace.Timestamp {
	latestTS := max(l.lease.maxTS, l.lease.maxReleasedTS, sinceTS)
	if requestedTS != 0 || !l.lease.isFenced || latestTS < l.state.Watermarks().SafePoint || latestTS > l.lease.appliedEnd {
		return requestedTS
	}
	return latestTS
}

// startValidity returns the validity of a response at ts before any includeKey, or nil if sinceTS is 0.
// The result is valid until the next call.
func (l *leader) startValidity(sinceTS, ts keyspace.Timestamp) *wire.Validity {
	if sinceTS == 0 {
		return nil
	}
	l.responses.validity = wire.Validity{FirstTs: min(sinceTS, ts), LastTs: ts, LeaseEnd: l.lease.appliedEnd}
	return &l.responses.validity
}

// includeKey narrows validity, which may be nil, to its last timestamp unless key is known to be unchanged.
func (l *leader) includeKey(validity *wire.Validity, key []byte) {
	if validity.GetFirstTs() < validity.GetLastTs() && (validity.FirstTs < l.state.Watermarks().SafePoint || l.isWrittenAfter(key, validity.FirstTs)) {
		validity.FirstTs = validity.LastTs
	}
}
