// Package oracleclock gives the processes of a cluster a common time, by which a request shows a leader that it may have
// been restored from a snapshot of its memory.
//
// Each response of the oracle has its time, which the receiver continues on its own clock. A restored process continues
// it from the snapshot, and so lags behind all others. A disagreement only causes a confirmation of the leadership.
package oracleclock

import "time"

// Time is in milliseconds since an arbitrary origin, which differs in each term of the oracle. It wraps around.
type Time = uint32

const (
	// Absent is the time of a message that has none.
	Absent Time = 0
	// Unknown is the time of a sender that has not heard from the oracle. It matches no Clock, so it also requests a confirmation.
	Unknown Time = 1

	// MaxDelay is the time after which the sender of a Time no longer relies on a match: the network may have held its
	// request from a snapshot until the restore. The sum of these three limits is below continuity.MaxGap, so a sender that
	// matched before such a loss does not after it.
	MaxDelay  = 700 * time.Millisecond
	maxLeadMs = 250
	maxLagMs  = 1000
)

// Clock converts the time of one event loop to Time. The zero Clock reads Unknown.
type Clock struct {
	offset  Time
	isKnown bool
}

// Set makes c read oracleTime at the loop's time now, unless oracleTime is Absent or Unknown.
func (c *Clock) Set(oracleTime Time, now time.Duration) {
	if oracleTime > Unknown {
		*c = Clock{oracleTime - Time(now.Milliseconds()), true}
	}
}

// Read returns the time of c at the loop's time now.
func (c Clock) Read(now time.Duration) Time {
	if !c.isKnown {
		return Unknown
	}
	return max(c.offset+Time(now.Milliseconds()), Unknown+1)
}

// Matches reports whether a sender whose clock agrees with c may have read sentAt shortly before the loop's time now.
func (c Clock) Matches(sentAt Time, now time.Duration) bool {
	return c.isKnown && sentAt > Unknown && sentAt-c.Read(now)+maxLagMs <= maxLagMs+maxLeadMs
}
