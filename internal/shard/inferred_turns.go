package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// The fastest attempt uses an open turn, so those do not help a slow retry loop without a ticket. Its retrySeries
// gets an inferred turn: a range turn on all that the attempt needs, with the ticket of the series. A prewrite
// without a ticket holds that turn if its transaction began within it, and is as slow as the failed attempt.

const (
	// inferredPauseFactor is the ratio of the time between two inferred turns on a key to the timeout of the first.
	inferredPauseFactor = 8
	// minForwardedDuration is the duration from which a failure also counts on the attempt's other keys. A slow attempt's
	// series would otherwise end whenever it conflicts on one of those.
	minForwardedDuration = 50 * time.Millisecond
	// sharedSeriesOdds is the mean number of failures from which one gets the turn that several callers share.
	sharedSeriesOdds = 3
	// oracleSamplesPerMinAge keeps the estimates of ages precise while a turn leaves the shard idle.
	oracleSamplesPerMinAge = 16
	// turnLeaseDuration covers maxRetryDelay and the time until the next attempt's first renewal.
	turnLeaseDuration = 2 * maxRetryDelay
	// maxInferredPause keeps the turn of a long attempt from delaying those of other loops for many minutes.
	maxInferredPause = 2 * time.Minute
)

type inferredTurn struct {
	minAge    time.Duration
	startedAt time.Duration
	timeoutMs uint32
	// The turn of an attempt above rpc.MaxUnleasedDuration ends at leaseExpiresAt, which is otherwise 0. Only a
	// transaction that began before latestBeginAt renews that lease.
	leaseExpiresAt, latestBeginAt time.Duration
}

// hasLeaseExpired accepts a nil receiver.
func (t *inferredTurn) hasLeaseExpired(now time.Duration) bool {
	return t != nil && t.leaseExpiresAt != 0 && t.leaseExpiresAt <= now
}

// isStartedWithin reports whether a transaction whose age is at least age may have begun within t.
func (t *inferredTurn) isStartedWithin(age, now time.Duration) bool {
	return age <= now-t.startedAt+t.minAge/8
}

// renewInferredTurns renews the leases of the turns that may be meant for the open transaction with startTS,
// which has used ranges.
func (l *leader) renewInferredTurns(startTS keyspace.Timestamp, ranges []*wire.KeyRange) {
	now := l.config.Loop.Now()
	lower, upper := l.timestamps.estimateAge(startTS, now)
	for _, turn := range l.rangeTurns {
		if t := turn.inferred; t != nil && t.leaseExpiresAt != 0 && t.isStartedWithin(lower, now) && upper >= now-t.latestBeginAt && haveOverlap(turn.ranges, ranges) {
			t.leaseExpiresAt = max(t.leaseExpiresAt, now+turnLeaseDuration)
		}
	}
}

// isHeldBy reports whether prewrite uses the inferred turn t.
func (l *leader) isHeldBy(t *rangeTurn, prewrite *wire.PrewriteRequest) bool {
	// A prewrite that has waited for t only seems slow.
	if _, hasWaited := t.isAdmitted[prewrite.StartTs]; hasWaited || t.inferred == nil || prewrite.TurnTicket != 0 || prewrite.FailFast {
		return false
	}
	now, minAge := l.config.Loop.Now(), t.inferred.minAge
	lower, upper := l.timestamps.estimateAge(prewrite.StartTs, now)
	return upper >= minAge && t.inferred.isStartedWithin(lower, now) && t.findWrittenKey(prewrite) != nil
}

// getTurnTicket returns the ticket of prewrite, or that of the oldest inferred turn that it holds, or 0.
func (l *leader) getTurnTicket(prewrite *wire.PrewriteRequest) uint64 {
	for _, turn := range l.rangeTurns {
		if l.isHeldBy(turn, prewrite) {
			return turn.ticket
		}
	}
	return prewrite.TurnTicket
}

// endInferredTurns ends those that the committed prewrite has used.
func (l *leader) endInferredTurns(prewrite *wire.PrewriteRequest) {
	if len(l.rangeTurns) > 0 {
		l.endRangeTurns(func(turn *rangeTurn) bool { return l.isHeldBy(turn, prewrite) })
	}
}

// recordFailedAttempt adds the sender of the open request failure to a series, and starts the turn of that if it is due.
func (l *leader) recordFailedAttempt(failure *wire.AcquireTurnRequest) {
	now := l.config.Loop.Now()
	duration, _ := l.timestamps.estimateAge(failure.Ticket, now)
	if duration < minSampleInterval || duration > maxInferredDuration+maxInferredDuration/8 || l.extendInferredTurn(failure, duration) {
		return
	}
	seriesKey := failure.Key
	if index := slices.IndexFunc(failure.Ranges, func(scanned *wire.KeyRange) bool { return containsKey(scanned, failure.Key) }); index >= 0 {
		seriesKey = failure.Ranges[index].Start
	}
	state := l.retrySeries.getKey(seriesKey, now)
	change := state.recordFailure(failure.Ticket, duration, now)
	if change.hasAddedAttempt() {
		l.retrySeries.recordChange(failure.Ticket, change)
	}
	prewriteAge := max(duration-time.Duration(failure.CommitDurationUs)*time.Microsecond, 0)
	inferred := &wire.InferredRetry{DurationUs: uint32(duration.Microseconds()), MinAgeUs: uint32(prewriteAge.Microseconds() * 7 / 8)}
	// The fastest caller of a shared series would otherwise get each turn.
	if series := change.series; state.isNext(series, now) && (!series.isShared || l.config.Loop.Rand().IntN(sharedSeriesOdds) == 0) {
		timeout := max(series.getTurnTimeout(), rpc.MinTurnTimeout+duration*5/4)
		l.scheduleInferredTurn(series.getTurnDelay(), failure, &wire.AcquireTurnRequest{Ticket: series.ticket, TimeoutMs: uint32(timeout.Milliseconds()), Inferred: inferred})
	} else if change.hasAddedAttempt() && duration >= minForwardedDuration && series.attemptCount > 1 { // The rerun of a single failure may have a ticket.
		l.distributeInferred(failure, &wire.AcquireTurnRequest{Ticket: failure.Ticket, Inferred: inferred})
	}
}

// scheduleInferredTurn calls distributeInferred after delay, unless the leadership has ended by then.
func (l *leader) scheduleInferredTurn(delay time.Duration, failure, template *wire.AcquireTurnRequest) {
	if delay == 0 {
		l.distributeInferred(failure, template)
		return
	}
	if l.retrySeries.scheduledTurnCount == maxRangeTurnCount {
		return
	}
	l.retrySeries.scheduledTurnCount++
	failure = failure.CloneVT() // The original is part of a larger buffer.
	l.config.Loop.After(delay, func() {
		if l.retrySeries.scheduledTurnCount--; l.isCurrent() {
			l.distributeInferred(failure, template)
		}
	})
}

// extendInferredTurn restarts the timeout of a turn once, and returns true, if the attempt for which it was meant has
// failed. That attempt's snapshot may precede a write that was in progress when the turn started.
func (l *leader) extendInferredTurn(failure *wire.AcquireTurnRequest, duration time.Duration) bool {
	for _, turn := range l.rangeTurns {
		t := turn.inferred
		if t != nil && turn.attempt == 0 && duration >= t.minAge && duration <= l.config.Loop.Now()-t.startedAt+t.minAge/2 && turn.coversKey(failure.Key) {
			inferred := &wire.InferredRetry{DurationUs: uint32(duration.Microseconds()), MinAgeUs: uint32(t.minAge.Microseconds())}
			l.distributeInferred(failure, &wire.AcquireTurnRequest{Ticket: turn.ticket, Attempt: 1, TimeoutMs: t.timeoutMs, Inferred: inferred})
			return true
		}
	}
	return false
}

// distributeInferred gives the leader of each key and range of failure a copy of template with its part of those.
func (l *leader) distributeInferred(failure, template *wire.AcquireTurnRequest) {
	parts := map[keyspace.GroupID]*wire.AcquireTurnRequest{}
	getPart := func(shard keyspace.GroupID) *wire.AcquireTurnRequest {
		if parts[shard] == nil {
			parts[shard] = template.CloneVT()
		}
		return parts[shard]
	}
	for _, key := range slices.Concat([][]byte{failure.Key}, failure.OtherKeys[:min(len(failure.OtherKeys), rpc.MaxOtherKeyCount-1)]) {
		part := getPart(keyspace.LocateKey(key, l.config.ShardCount))
		part.OtherKeys = append(part.OtherKeys, key)
	}
	for _, scanned := range failure.Ranges {
		for shard, last := keyspace.LocateShards(scanned.Start, scanned.End, l.config.ShardCount); shard <= last; shard++ {
			part := getPart(shard)
			part.Ranges = append(part.Ranges, scanned)
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(parts)) {
		if shard == l.config.Group {
			l.applyInferred(parts[shard])
		} else {
			// The attempt's prewrites may reach that leader earlier, and its clock may be slower.
			parts[shard].Inferred.MinAgeUs = template.Inferred.MinAgeUs / 4 * 3
			l.config.Caller.Send(&wire.Request{Group: shard, Body: &wire.Request_AcquireTurn{AcquireTurn: parts[shard]}})
		}
	}
}

// applyInferred records a failure on the keys and ranges of acquire, or starts their turn. The turns of an attempt must
// be simultaneous, so a key postpones up to two pauses for one.
func (l *leader) applyInferred(acquire *wire.AcquireTurnRequest) {
	now, duration := l.config.Loop.Now(), time.Duration(acquire.Inferred.DurationUs)*time.Microsecond
	if turn, _ := l.findRangeTurn(acquire.Ticket); turn != nil && (turn.inferred == nil || turn.attempt >= acquire.Attempt) {
		return
	}
	if observed, _ := l.timestamps.estimateAge(acquire.Ticket, now); acquire.TimeoutMs == 0 && areSimilar(observed, duration) {
		duration = observed // It is consistent with this leader's clock, and includes the delay of the request.
	}
	ranges, pause := slices.Clone(acquire.Ranges), min(inferredPauseFactor*getTurnTimeout(acquire), maxInferredPause)
	for _, key := range acquire.OtherKeys {
		ranges = append(ranges, &wire.KeyRange{Start: key, End: keyspace.Successor(key)})
	}
	ranges = slices.DeleteFunc(ranges, func(keyRange *wire.KeyRange) (isOmitted bool) {
		state := l.retrySeries.getKey(keyRange.Start, now)
		if acquire.TimeoutMs == 0 {
			state.recordFailure(acquire.Ticket, duration, now)
			return true
		}
		if state.nextTurnAt > now+2*pause {
			return true
		}
		if state.nextTurnAt = max(state.nextTurnAt, now); acquire.Attempt == 0 {
			state.nextTurnAt += pause
		}
		state.series = slices.DeleteFunc(state.series, func(s *retrySeries) bool { return areSimilar(s.firstDuration, duration) })
		return false
	})
	if len(ranges) == 0 {
		return
	}
	turn := l.startRangeTurn(acquire, ranges)
	if turn == nil {
		return
	}
	if turn.inferred == nil {
		turn.inferred = &inferredTurn{minAge: time.Duration(acquire.Inferred.MinAgeUs) * time.Microsecond, startedAt: now, timeoutMs: acquire.TimeoutMs}
	}
	if duration > rpc.MaxUnleasedDuration+rpc.MaxUnleasedDuration/8 {
		dueAt := now + 6*duration/ageResolution // A periodic turn starts early by up to three times the error of duration.
		turn.inferred.leaseExpiresAt, turn.inferred.latestBeginAt = dueAt+turnLeaseDuration, dueAt+maxRetryDelay
	}
}
