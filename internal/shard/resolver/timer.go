package resolver

import (
	"time"
)

// Only the leader gets heartbeats. It replicates the time for which a lock has had none, so that leader changes
// within the TTL do not keep the lock of a dead client forever.
const (
	// minInheritedTTL is the time that a new leader leaves a coordinator to find it, unless the TTL is shorter.
	// It is the highest adaptive TTL, so ordinary commits replicate no idle time.
	minInheritedTTL = 2 * time.Second
	// firstIdleInterval is the delay of the first command for a lock. The delay then doubles, so
	// the log has at least half of the idle time of each term.
	firstIdleInterval = time.Second
)

// Timer holds the deadlines of one prepared transaction in one term. Resolver.Start initializes it.
type Timer struct {
	expiresAt   time.Duration
	nextCheckAt time.Duration // When the primary is next consulted.
	statusDueAt time.Duration // The latest nextCheckAt that a heartbeat may set.
	// unansweredSince is 0, or the start of the first query since the primary last answered.
	unansweredSince time.Duration
	// The next idle time is due idleInterval after ttlStartedAt.
	ttlStartedAt, idleInterval time.Duration
	hasIdleTime                bool // The last idle time in the log is not 0.
	isResolving                bool
}

func (t *Timer) restart(ttl, now time.Duration) {
	t.ttlStartedAt, t.idleInterval, t.expiresAt = now, firstIdleInterval, now+ttl
	t.nextCheckAt = min(t.expiresAt, t.statusDueAt)
}

// IsExpired reports whether the TTL has elapsed.
func (t *Timer) IsExpired(now time.Duration) bool { return t.expiresAt <= now }

// IsDue reports whether the caller should call Resolver.StartQuery.
func (t *Timer) IsDue(now time.Duration) bool { return t.nextCheckAt <= now && !t.isResolving }

// IsUnansweredFor reports whether queries have had no answer for more than timeout.
func (t *Timer) IsUnansweredFor(timeout, now time.Duration) bool {
	return t.unansweredSince != 0 && now-t.unansweredSince > timeout
}

// ScheduleQuery makes the next query due at dueAt or earlier. The answer to a pending query cancels that.
func (t *Timer) ScheduleQuery(dueAt time.Duration) {
	t.nextCheckAt, t.statusDueAt = min(t.nextCheckAt, dueAt), min(t.statusDueAt, dueAt)
}

// Expedite makes the next query due at once.
func (t *Timer) Expedite() { t.ScheduleQuery(0) }

// Resume allows queries again after Resolver.CompleteQuery has reported an orphan.
func (t *Timer) Resume() { t.isResolving = false }

// Renew restarts ttl for a heartbeat. It returns true if the caller must replicate an idle time of 0.
func (t *Timer) Renew(ttl, now time.Duration) (needsReset bool) {
	t.restart(ttl, now)
	needsReset, t.hasIdleTime = t.hasIdleTime, false
	return needsReset
}

// TakeIdleTime returns the elapsed part of ttl, if the caller must now replicate it.
func (t *Timer) TakeIdleTime(ttl, now time.Duration) (idleTime time.Duration, isDue bool) {
	if ttl <= minInheritedTTL || now < t.ttlStartedAt+t.idleInterval {
		return 0, false
	}
	t.idleInterval, t.hasIdleTime = 2*(now-t.ttlStartedAt), true
	return ttl - max(0, t.expiresAt-now), true
}
