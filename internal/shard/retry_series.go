package shard

import (
	"slices"
	"time"

	"github.com/primakv/primakv/internal/rpc"
)

// Nothing links the attempts of a caller with its own retry loop. A leader infers such a loop from the failures on
// one key that have similar durations, and of which each began soon after the previous one.

const (
	// maxInferredDuration is the longest attempt that can get a turn. That turn's timeout is below keyspace.MaxLockTTL.
	maxInferredDuration = 5 * time.Minute
	// maxRetryDelay is the longest time between two attempts that a turn covers. A series with longer delays is periodic:
	// they must be equal and at most maxPeriodicDelay, and its turn starts just before the next attempt is due.
	maxRetryDelay    = 2 * time.Second
	maxPeriodicDelay = 5 * time.Minute
	// A periodic series gets a turn after minPeriodicAttemptCount attempts, however short they are.
	minPeriodicAttemptCount = 6
	// A series gets a turn once it has lasted minSeriesDuration, and its attempts have taken failedTimeFactor times
	// the turn's timeout. Single stalls, and the outliers among fast attempts, therefore stop nobody.
	minSeriesDuration = time.Second
	failedTimeFactor  = 4
	// An attempt above minLongDuration needs a longer turn than an open one. Workers that stall one after another must
	// not get that, so the delays of its series must be equal, or short, within retryDelayTolerance. A series that other
	// such attempts overlap needs sharedLongFactor times the failed time.
	minLongDuration     = maxOpenTurnTimeout * 3 / 4
	retryDelayTolerance = 250 * time.Millisecond
	sharedLongFactor    = 4
	seriesRetention     = 2*maxInferredDuration + maxPeriodicDelay
	maxChangeCount      = 1024
)

// retrySeries is a sequence of failed attempts.
type retrySeries struct {
	ticket        uint64        // The start timestamp of the first.
	latestTicket  uint64        // That of the latest.
	firstDuration time.Duration // Of the first.
	startedAt     time.Duration
	failedAt      time.Duration // The end of the latest.
	delay         time.Duration // Before the latest.
	failedTime    time.Duration // The sum of the durations.
	attemptCount  int           // 0 if the series has ended.
	// isShared means that an attempt has overlapped one of the series, and so was another caller's.
	isShared bool
}

// keySeries is the state of one key, or of the ranges that start there.
type keySeries struct {
	series []*retrySeries // One per class of durations.
	// nextTurnAt is the end of the pause that the earlier inferred turns have caused.
	nextTurnAt time.Duration
}

// seriesTable holds the series of a leader. The zero value is empty.
type seriesTable struct {
	keys recentKeyTable[keySeries]
	// changes is indexed by the start timestamp of a recent failed attempt.
	changes map[uint64]seriesChange
	// scheduledTurnCount is the number of turns of periodic series that have yet to start.
	scheduledTurnCount int
}

// seriesChange allows removing the latest attempt from series.
type seriesChange struct {
	series        *retrySeries
	before, after retrySeries
}

func (c seriesChange) hasAddedAttempt() bool { return c.after.failedAt != c.before.failedAt }

func (s *retrySeries) isLive(now time.Duration) bool {
	maxDelay := max(maxRetryDelay, s.delay+s.getDelayTolerance())
	if s.attemptCount == 1 {
		maxDelay = maxPeriodicDelay
	}
	return s.attemptCount > 0 && now-s.failedAt <= maxDelay+s.firstDuration*3/2
}

func (s *retrySeries) isPeriodic() bool { return s.delay > maxRetryDelay }

// getDelayTolerance returns the difference up to which two delays are equal. It includes the error of a long duration.
func (s *retrySeries) getDelayTolerance() time.Duration {
	return max(retryDelayTolerance/2, 2*s.firstDuration/ageResolution)
}

// getTurnDelay returns the time from the latest failure to the start of the turn.
func (s *retrySeries) getTurnDelay() time.Duration {
	if !s.isPeriodic() {
		return 0
	}
	return max(s.delay-2*s.getDelayTolerance(), 0)
}

func areSimilar(duration, other time.Duration) bool {
	return duration <= other*3/2 && other <= duration*3/2
}

// getTurnTimeout allows for the mean duration of an attempt, and the part of its delay that the turn covers.
func (s *retrySeries) getTurnTimeout() time.Duration {
	if s.isPeriodic() {
		return rpc.MinTurnTimeout + (s.failedTime/time.Duration(s.attemptCount)+s.delay-s.getTurnDelay())*5/4
	}
	return rpc.MinTurnTimeout + (s.failedAt-s.startedAt)/time.Duration(s.attemptCount)*5/4
}

func (s *retrySeries) needsTurn() bool {
	factor := 1
	if s.isShared && s.firstDuration > minLongDuration {
		factor = sharedLongFactor
	}
	if s.isPeriodic() {
		return s.attemptCount >= factor*minPeriodicAttemptCount
	}
	return s.attemptCount > 0 && s.failedAt-s.startedAt >= minSeriesDuration && s.failedTime >= time.Duration(factor*failedTimeFactor)*s.getTurnTimeout()
}

// allowsDelay reports whether an attempt that began delay after the latest failure continues s.
func (s *retrySeries) allowsDelay(delay time.Duration) bool {
	if s.attemptCount == 0 || delay > maxPeriodicDelay {
		return false
	}
	if s.attemptCount == 1 || (delay-s.delay).Abs() <= s.getDelayTolerance() {
		return true
	}
	return !s.isPeriodic() && (delay <= retryDelayTolerance || delay <= maxRetryDelay && s.firstDuration <= minLongDuration)
}

func (t *seriesTable) getKey(key []byte, now time.Duration) *keySeries {
	state, _ := t.keys.recordRequest(key, now, seriesRetention)
	return state
}

// recordFailure adds the attempt ticket, which has just failed after duration, to a series and returns that change.
// An attempt that overlaps the latest one does not count.
func (k *keySeries) recordFailure(ticket uint64, duration, now time.Duration) seriesChange {
	k.series = slices.DeleteFunc(k.series, func(s *retrySeries) bool { return !s.isLive(now) })
	index := slices.IndexFunc(k.series, func(s *retrySeries) bool { return areSimilar(s.firstDuration, duration) })
	if index < 0 {
		index, k.series = len(k.series), append(k.series, new(retrySeries))
	}
	s, startedAt := k.series[index], now-duration
	before := *s
	switch delay := startedAt - s.failedAt; {
	case ticket == s.latestTicket: // The request is a duplicate.
		return seriesChange{s, before, before}
	case s.attemptCount > 0 && delay < -min(duration/8, sweepInterval+2*duration/ageResolution): // The tolerance is for the error of duration.
		s.isShared = true
		return seriesChange{s, before, *s}
	case !s.allowsDelay(delay):
		*s = retrySeries{ticket: ticket, firstDuration: duration, startedAt: startedAt}
	default:
		s.delay = delay
	}
	s.latestTicket, s.failedAt, s.failedTime, s.attemptCount = ticket, now, s.failedTime+duration, s.attemptCount+1
	return seriesChange{s, before, *s}
}

// getRetentionWeight is the time that the longest live series has lasted, in seconds, times the square of its attempt count.
// The failures of fast attempts, and single ones, therefore rarely displace a loop. A pause counts with its remaining time.
func (k keySeries) getRetentionWeight(now time.Duration) float64 {
	weight := max(k.nextTurnAt-now, 0).Seconds()
	for _, s := range k.series {
		if s.isLive(now) {
			weight = max(weight, (s.failedAt-s.startedAt).Seconds()*float64(s.attemptCount)*float64(s.attemptCount))
		}
	}
	return weight
}

// isNext reports whether s may have a turn now. The oldest series that needs one is first.
func (k *keySeries) isNext(s *retrySeries, now time.Duration) bool {
	return now >= k.nextTurnAt && s.needsTurn() &&
		!slices.ContainsFunc(k.series, func(other *retrySeries) bool { return other.ticket < s.ticket && other.needsTurn() })
}

// recordChange enables removeAttempt until maxChangeCount changes have accumulated.
func (t *seriesTable) recordChange(ticket uint64, change seriesChange) {
	if t.changes == nil || len(t.changes) >= maxChangeCount {
		t.changes = map[uint64]seriesChange{}
	}
	t.changes[ticket] = change
}

// removeAttempt reverts the failure of an attempt whose rerun has a ticket after all.
func (t *seriesTable) removeAttempt(ticket uint64) {
	if change, exists := t.changes[ticket]; exists {
		if delete(t.changes, ticket); *change.series == change.after {
			*change.series = change.before
		}
	}
}
