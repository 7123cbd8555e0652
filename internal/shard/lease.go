package shard

import (
	"time"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
)

const (
	// leaseSpan is how far a lease reaches past the highest timestamp seen: 16 million oracle
	// timestamps. It is renewed when half is used.
	leaseSpan keyspace.Timestamp = 1 << 32

	oracleTimeout    = time.Second
	oracleRetryDelay = 20 * time.Millisecond
)

// lease is the range of timestamps at which this term's leader may serve reads locally.
type lease struct {
	appliedEnd  keyspace.Timestamp
	proposedEnd keyspace.Timestamp
	// maxTS is at least every timestamp at which this leader served a read or applied a commit,
	// and once isFenced, at which any earlier leader did or still can.
	maxTS    keyspace.Timestamp
	isFenced bool
	// waiters holds the reads above appliedEnd, and all prewrites until isFenced.
	waiters []request
}

// fenceEarlierLeases moves the oracle past earlierEnd, the end of all earlier terms' leases. A
// deposed leader that still serves reads then misses no commit that this leader takes part in.
func (l *leader) fenceEarlierLeases(earlierEnd keyspace.Timestamp) {
	l.config.Caller.GetTimestamp(earlierEnd, oracleTimeout, func(ts keyspace.Timestamp, err *wire.Error) {
		switch {
		case !l.isCurrent():
		case err != nil:
			l.config.Loop.After(oracleRetryDelay, func() {
				if l.isCurrent() {
					l.fenceEarlierLeases(earlierEnd)
				}
			})
		default:
			l.lease.isFenced = true
			l.observeTimestamp(ts)
			l.extendLease(ts)
			l.wake(&l.lease.waiters)
		}
	})
}

func (l *leader) observeTimestamp(ts keyspace.Timestamp) { l.lease.maxTS = max(l.lease.maxTS, ts) }

// extendLease proposes a longer lease if the proposed one does not reach well past ts.
func (l *leader) extendLease(ts keyspace.Timestamp) {
	if ts+leaseSpan/2 > l.lease.proposedEnd {
		l.lease.proposedEnd = ts + leaseSpan
		l.propose(&wire.ShardCommand{LeaseEnd: l.lease.proposedEnd}, newInternalRequest(new(wire.Request)))
	}
}

func (l *leader) completeLease(end keyspace.Timestamp) {
	l.lease.appliedEnd = end
	l.wake(&l.lease.waiters)
}

func (l *leader) waitForLease(r request) { l.park(&l.lease.waiters, len(l.lease.waiters), r) }

// admitRead reports whether r, of a transaction that started at startTS, may now examine the shard
// at ts. Otherwise r has been refused or parked. Every lock that is applied after a true result
// commits above ts.
func (l *leader) admitRead(r request, startTS, ts keyspace.Timestamp) bool {
	if safePoint := l.watermarks.SafePoint; startTS < safePoint {
		r.Fail(rpc.Errorf(wire.ErrorCode_TXN_TOO_OLD, "txn %d is below safe point %d of shard %d", startTS, safePoint, l.config.Group))
		return false
	}
	l.extendLease(ts)
	if ts > l.lease.appliedEnd {
		l.waitForLease(r)
		return false
	}
	l.observeTimestamp(ts)
	return true
}
