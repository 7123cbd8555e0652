package coordinator

import (
	"errors"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
)

// slowUplinkRetention is the time without a slow commit after which the TTL is within MaxAdaptiveTTL again.
const slowUplinkRetention = time.Minute

// slowUplink raises the TTL of large commits once one has lost its locks. Heartbeats wait behind the prewrites in the
// buffers of the network, so no fixed TTL suits every link. A TTL only decides when a leader asks the primary to abort.
type slowUplink struct {
	ttl       time.Duration
	expiresAt time.Duration
}

// getMinTTL returns the lowest TTL for a large commit that starts at now, or 0.
func (s *slowUplink) getMinTTL(now time.Duration) time.Duration {
	if now >= s.expiresAt {
		return 0
	}
	return s.ttl
}

// observeUplink takes the result of m. An expiry despite its heartbeats doubles the TTL, so some rerun outlasts its uploads.
// The duration of m would be no better guess, since it may be that of a partition.
func (m *commit) observeUplink(err error) {
	if !m.isLarge() || m.sentCount == 0 || m.txn.options.LockTTL != 0 || m.lastPhase == afterValidation {
		return
	}
	now, uplink := m.loop.Now(), &m.slowUplink
	switch duration := m.heartbeatTime; {
	case errors.Is(err, ErrTxnAborted) && duration > m.ttl:
		*uplink = slowUplink{min(max(uplink.getMinTTL(now), 2*m.ttl), keyspace.MaxLockTTL), now + slowUplinkRetention}
	case duration > MaxAdaptiveTTL && m.ttl > MaxAdaptiveTTL:
		uplink.expiresAt = now + slowUplinkRetention
	}
}
