package loadcontrol

import (
	"time"

	"github.com/primakv/primakv/internal/keyspace"
)

// MinSkippedGap is the gap, in timestamps, from which the oracle has presumably skipped a range, as at a
// leader change.
const MinSkippedGap = 1 << 20

// turnoverMeter measures the time in which the cluster starts txnCount transactions. By Little's law, it has
// more in progress if their latency is higher.
type turnoverMeter struct {
	txnCount uint64
	// duration is the lower of two measurements, because the pause after a burst would otherwise raise the
	// limits for the next burst.
	duration, latestDuration time.Duration
	// The next measurement began with this timestamp.
	firstTS   keyspace.Timestamp
	firstTSAt time.Duration
}

// recordTimestamp records a timestamp that the oracle has just issued.
func (m *turnoverMeter) recordTimestamp(ts keyspace.Timestamp, now time.Duration) {
	if m.firstTS == 0 {
		m.firstTS, m.firstTSAt = ts, now
	}
	if ts <= m.firstTS {
		return
	}
	issuedCount, elapsed := (ts-m.firstTS)/keyspace.TimestampStep, now-m.firstTSAt
	if issuedCount < m.txnCount {
		m.duration = max(m.duration, elapsed/2)
		return
	}
	if issuedCount < MinSkippedGap {
		latest := elapsed / time.Duration(issuedCount) * time.Duration(m.txnCount)
		m.duration, m.latestDuration = min(latest, m.latestDuration), latest
	}
	m.firstTS, m.firstTSAt = ts, now
}
