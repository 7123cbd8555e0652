package loadcontrol

import (
	"math"
	"time"
)

const (
	// targetDelay is the queue delay that keeps an overloaded leader busy: a few batches of its loop.
	targetDelay = 10 * time.Millisecond
	// minRoundDuration lets a burst drain within one round, so that only a standing queue counts.
	minRoundDuration = 2 * targetDelay
	// baseLimit is the limit while the leader reports no queue. It fills the leader's batches.
	baseLimit = 256
)

// limiter chooses how many requests a sender may have in flight to one shard. After each round trip it
// scales the limit by the ratio of targetDelay to the lowest queue delay of that round.
type limiter struct {
	limit         float64       // Invariant: at least 1.
	lowestLatency time.Duration // Since the last change of the leader.
	round         round
}

// round ends with the response to a request that was sent during it.
type round struct {
	start                      time.Duration
	lowestDelay, lowestLatency time.Duration
	peakCount                  int // The most requests in flight.
}

func newLimiter() limiter {
	return limiter{limit: baseLimit, lowestLatency: math.MaxInt64, round: startRound(0)}
}

func startRound(now time.Duration) round {
	return round{start: now, lowestDelay: math.MaxInt64, lowestLatency: math.MaxInt64}
}

// recordResponse samples the response to one of inFlightCount requests.
func (l *limiter) recordResponse(sentAt, now, queueDelay time.Duration, inFlightCount int) {
	r := &l.round
	r.lowestDelay, r.lowestLatency, r.peakCount = min(r.lowestDelay, queueDelay), min(r.lowestLatency, now-sentAt), max(r.peakCount, inFlightCount)
	if sentAt >= r.start && now-r.start >= minRoundDuration {
		l.lowestLatency = min(l.lowestLatency, r.lowestLatency)
		l.limit, l.round = l.computeLimit(), startRound(now)
	}
}

func (l *limiter) computeLimit() float64 {
	// An unused part of the limit would delay its effect.
	inUse := min(l.limit, 2*float64(l.round.peakCount))
	// The latency also shows the queues of the sender and of the network. It cannot tell them from a
	// longer route, so it restricts only a limit above baseLimit.
	ceiling := max(scaleLimit(inUse, 2*l.lowestLatency+targetDelay, l.round.lowestLatency), baseLimit)
	if l.round.lowestDelay <= targetDelay {
		inUse = l.limit
	}
	return min(scaleLimit(inUse, targetDelay, l.round.lowestDelay), ceiling)
}

// scaleLimit multiplies limit by target/measured, within a factor of 2. The added root favours small
// limits, so that senders who measure the same delay converge to the same limit.
func scaleLimit(limit float64, target, measured time.Duration) float64 {
	return limit*float64(target)/float64(min(max(measured, target/2), 2*target)) + math.Sqrt(limit)/2
}
