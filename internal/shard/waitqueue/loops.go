package waitqueue

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// Nothing links the attempts of a retry loop that passes no priority. A leader infers the loop from conflicts on one key
// that have similar durations and delays, and do not overlap. See journal/inferred-retry-loops.md.

const (
	// maxLoopTime bounds the duration of an attempt, and the delay before one.
	maxLoopTime = 10 * time.Minute
	// A loop starves after minAttemptCount conflicts, once it has lasted starvationFactor times the entry that it needs.
	// The key then has no other inferred entry for as many times that duration, or for maxEntryInterval.
	minAttemptCount  = 5
	starvationFactor = 6
	maxEntryInterval = 2 * time.Minute
	// The delays of a loop differ by at most maxDelaySpread. An entry covers that spread, so the limit is lower for an
	// attempt that fits into a pause, and for one above minStallDuration, which may be any caller's single stall.
	maxDelaySpread        = 2 * time.Second
	maxRegularDelaySpread = 250 * time.Millisecond
	minStallDuration      = 1500 * time.Millisecond
	// overlapFactor multiplies minAttemptCount beside other stalls, among which some follow each other by chance.
	overlapFactor = 4
	// Most entries exclude faster loops. One in shortAttemptPeriod serves a loop that is slow only because of the contention.
	shortAttemptPeriod = 3
	// maxSimilarLoopCount bounds the loops of one key that have similar durations, and maxLoopKeyCount the keys.
	maxSimilarLoopCount = 8
	maxLoopKeyCount     = 1024
)

// FailedAttempt describes the conflict of an attempt without a priority.
type FailedAttempt struct {
	StartTS keyspace.Timestamp
	// FailedAt and Duration are on the clock of the sender, or else both on the leader's.
	FailedAt, Duration time.Duration
	// PrewriteAge is the result of AgeTable.EstimateAge at the start of its commit.
	PrewriteAge time.Duration
}

// loop is a sequence of failed attempts.
type loop struct {
	first, latest            FailedAttempt
	reportedAt               time.Duration // When the leader learned of latest.
	attemptCount             int
	minDuration, maxDuration time.Duration
	minDelay, maxDelay       time.Duration // From one failure to the start of the next attempt.
	hasOverlap               bool          // An attempt of similar duration has overlapped one of these.
}

type keyLoops struct {
	loops       []*loop
	nextEntryAt time.Duration
	entryCount  int
}

// LoopTable finds the retry loops that starve. The zero value is empty.
type LoopTable struct {
	byKeyHash map[uint64]*keyLoops
}

// RecordConflict adds attempt to a loop of key. It returns that loop if its next attempt is to get an entry, or else nil.
// That entry would make the current holder of key fail, so its holderDuration counts as part of the cost.
func (t *LoopTable) RecordConflict(key []byte, attempt FailedAttempt, holderDuration, now time.Duration) *wire.InferredLoop {
	if attempt.Duration <= 0 || attempt.Duration > maxLoopTime {
		return nil
	}
	state := t.findOrAddKey(key, now)
	state.loops = slices.DeleteFunc(state.loops, func(l *loop) bool { return l.hasEnded(now) })
	extended := state.addAttempt(attempt, now)
	if extended == nil || now < state.nextEntryAt || !extended.isStarving(holderDuration) ||
		slices.ContainsFunc(state.loops, func(l *loop) bool { return l.first.StartTS < extended.first.StartTS && l.isStarving(holderDuration) }) {
		return nil
	}
	inferred := extended.describe()
	state.entryCount++
	inferred.AdmitsShortAttempt = state.entryCount%shortAttemptPeriod == 0
	state.nextEntryAt = now + min(starvationFactor*getEntryDuration(inferred), maxEntryInterval)
	return inferred
}

// RecordUse shortens the time until the next entry of key, since a commit has ended its latest one early.
func (t *LoopTable) RecordUse(key []byte, used *Inference, now time.Duration) {
	if state := t.byKeyHash[xxh3.Hash(key)]; state != nil {
		state.nextEntryAt = min(state.nextEntryAt, used.addedAt+starvationFactor*(now-used.addedAt))
	}
}

// RemoveLoop ends the loop of key whose latest attempt is startTS, because its next attempt has an entry. It returns that
// latest attempt, if there is one.
func (t *LoopTable) RemoveLoop(key []byte, startTS keyspace.Timestamp) (latest FailedAttempt, exists bool) {
	hash := xxh3.Hash(key)
	state := t.byKeyHash[hash]
	if state == nil {
		return latest, false
	}
	index := slices.IndexFunc(state.loops, func(l *loop) bool { return l.latest.StartTS == startTS })
	if index < 0 {
		return latest, false
	}
	latest = state.loops[index].latest
	if state.loops = slices.Delete(state.loops, index, index+1); len(state.loops) == 0 && state.nextEntryAt == 0 {
		delete(t.byKeyHash, hash)
	}
	return latest, true
}

// findOrAddKey makes room by evicting the half of the keys whose loops have lost the least time.
func (t *LoopTable) findOrAddKey(key []byte, now time.Duration) *keyLoops {
	hash := xxh3.Hash(key)
	if state := t.byKeyHash[hash]; state != nil {
		return state
	}
	if t.byKeyHash == nil {
		t.byKeyHash = map[uint64]*keyLoops{}
	} else if len(t.byKeyHash) >= maxLoopKeyCount {
		weights := make(map[uint64]time.Duration, len(t.byKeyHash))
		for other, state := range t.byKeyHash {
			weights[other] = state.getWeight(now)
		}
		ascending := slices.SortedFunc(maps.Keys(weights), func(a, b uint64) int { return cmp.Or(cmp.Compare(weights[a], weights[b]), cmp.Compare(a, b)) })
		for _, evicted := range ascending[:maxLoopKeyCount/2] {
			delete(t.byKeyHash, evicted)
		}
	}
	t.byKeyHash[hash] = new(keyLoops)
	return t.byKeyHash[hash]
}

func (k *keyLoops) getWeight(now time.Duration) time.Duration {
	weight := max(k.nextEntryAt-now, 0)
	for _, l := range k.loops {
		// A single conflict loses its weight over time, or old ones would displace every new loop.
		if l.attemptCount == 1 {
			weight = max(weight, l.getDuration()/(1+(now-l.reportedAt)/conflictRetention))
		} else if !l.hasEnded(now) {
			weight = max(weight, l.getDuration())
		}
	}
	return weight
}

// addAttempt returns the loop that attempt continues most closely. Without one, it starts a loop and returns nil.
func (k *keyLoops) addAttempt(attempt FailedAttempt, now time.Duration) *loop {
	var closest *loop
	var similar []*loop
	for _, l := range k.loops {
		switch {
		case l.latest.StartTS == attempt.StartTS: // The report is a duplicate.
			return nil
		case areSimilar(min(l.minDuration, attempt.Duration), max(l.maxDuration, attempt.Duration)):
			similar = append(similar, l)
			if l.allowsAttempt(attempt, now) && (closest == nil || l.getDeviation(attempt) < closest.getDeviation(attempt)) {
				closest = l
			}
		}
	}
	hasOverlap := false
	for _, l := range similar {
		if l != closest && now-l.reportedAt < attempt.Duration {
			l.hasOverlap, hasOverlap = true, true
		}
	}
	if closest != nil {
		closest.hasOverlap = closest.hasOverlap || hasOverlap
		closest.extend(attempt, now)
		return closest
	}
	if len(similar) >= maxSimilarLoopCount {
		// Only a single conflict that no prompt retry has followed gives way, so a crowd does not displace all of its own loops.
		index := slices.IndexFunc(k.loops, func(l *loop) bool {
			return l.attemptCount == 1 && now-l.reportedAt > 2*l.maxDuration+maxDelaySpread && slices.Contains(similar, l)
		})
		if index < 0 {
			return nil
		}
		k.loops = slices.Delete(k.loops, index, index+1)
	}
	k.loops = append(k.loops, &loop{
		first: attempt, latest: attempt, reportedAt: now, attemptCount: 1, minDuration: attempt.Duration, maxDuration: attempt.Duration, hasOverlap: hasOverlap,
	})
	return nil
}

func areSimilar(shorter, longer time.Duration) bool { return longer <= 2*shorter+10*time.Millisecond }

func (l *loop) getDelay(next FailedAttempt) time.Duration {
	return next.FailedAt - next.Duration - l.latest.FailedAt
}

func (l *loop) getDeviation(next FailedAttempt) time.Duration {
	return (l.getDelay(next) - (l.minDelay+l.maxDelay)/2).Abs() + (next.Duration - l.latest.Duration).Abs()
}

func (l *loop) getMaxDelaySpread() time.Duration {
	if l.maxDuration > rpc.QueuePauseDuration && l.maxDuration <= minStallDuration {
		return maxDelaySpread
	}
	return maxRegularDelaySpread
}

func (l *loop) allowsAttempt(next FailedAttempt, now time.Duration) bool {
	delay, interval := l.getDelay(next), now-l.reportedAt
	isSameClock := (next.FailedAt - l.latest.FailedAt - interval).Abs() <= interval/4+maxRegularDelaySpread
	return isSameClock && delay >= -minSampleInterval-next.Duration/AgeResolution && delay <= maxLoopTime &&
		(l.attemptCount == 1 || max(l.maxDelay, delay)-min(l.minDelay, delay) <= l.getMaxDelaySpread())
}

func (l *loop) extend(next FailedAttempt, now time.Duration) {
	delay := max(l.getDelay(next), 0)
	if l.attemptCount++; l.attemptCount == 2 {
		l.minDelay = delay
	}
	l.minDelay, l.maxDelay = min(l.minDelay, delay), max(l.maxDelay, delay)
	l.minDuration, l.maxDuration = min(l.minDuration, next.Duration), max(l.maxDuration, next.Duration)
	l.latest, l.reportedAt = next, now
}

func (l *loop) hasEnded(now time.Duration) bool {
	maxDelay := maxLoopTime
	if l.attemptCount > 1 {
		maxDelay = l.maxDelay + l.getMaxDelaySpread()
	}
	return now-l.reportedAt > (maxDelay+2*l.maxDuration)*5/4
}

func (l *loop) getDuration() time.Duration {
	return l.latest.FailedAt - l.first.FailedAt + l.first.Duration
}

func (l *loop) isStarving(holderDuration time.Duration) bool {
	requiredCount := minAttemptCount
	if l.hasOverlap && l.maxDuration > minStallDuration {
		requiredCount *= overlapFactor
	}
	return l.attemptCount >= requiredCount && l.getDuration() >= starvationFactor*(getEntryDuration(l.describe())+holderDuration)
}

func (l *loop) describe() *wire.InferredLoop {
	// The entry must precede the snapshot by the time that the writes in progress need.
	margin := rpc.MinHoldTimeout/2 + l.maxDuration/AgeResolution
	return &wire.InferredLoop{
		Priority: l.first.StartTS, MinDelayMs: uint32(max(l.minDelay-margin, 0).Milliseconds()), MaxDelayMs: uint32((l.maxDelay + margin).Milliseconds()),
		MaxAgeMs: uint32((rpc.MinHoldTimeout + l.maxDuration*5/4).Milliseconds()), PrewriteAgeUs: uint32(l.latest.PrewriteAge.Microseconds()),
	}
}

func getEntryDuration(inferred *wire.InferredLoop) time.Duration {
	return time.Duration(inferred.MaxDelayMs-inferred.MinDelayMs+inferred.MaxAgeMs) * time.Millisecond
}
