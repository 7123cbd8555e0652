package loadcontrol

import (
	"math"
	"time"
)

// maxDelayRatio keeps the change of a limit within a factor of 2 per round.
const maxDelayRatio = 4

// adaptiveLimit bounds the work in flight so that its delay approaches a target. It changes once per
// round, which ends when work that started during it ends.
type adaptiveLimit struct {
	value, floor float64 // Invariant: value >= floor > 0.
	// base is the value to which negligible delays raise a limit that is not used.
	base       float64
	roundStart time.Duration
	peakCount  int  // The most work in flight since roundStart.
	isSmall    bool // See dampRatio.
}

// recordEnd counts the end of work that started at startedAt, and reports whether endRound is due.
func (l *adaptiveLimit) recordEnd(startedAt, now, minRoundDuration time.Duration, inFlightCount int) bool {
	l.peakCount = max(l.peakCount, inFlightCount)
	return startedAt >= l.roundStart && now-l.roundStart >= minRoundDuration
}

// endRound adapts the value to a round that had delayRatio times the target delay.
func (l *adaptiveLimit) endRound(now time.Duration, delayRatio float64) {
	// A higher limit tolerates less delay, by its eighth root. Senders that measure about the same delay
	// therefore converge to about the same limit, however many there are.
	delayRatio *= math.Pow(l.value/l.base, 1.0/8)
	if l.isSmall {
		delayRatio = l.dampRatio(delayRatio)
	}
	factor := 1 / math.Sqrt(min(max(delayRatio, 1.0/maxDelayRatio), maxDelayRatio))
	if usedCount := float64(l.peakCount + 1); factor < 1 {
		l.value = max(min(l.value, usedCount)*factor, l.floor)
	} else {
		// All senders may fill their limits at once, which should not exceed the target by much.
		l.value = min(l.value*factor, max(2*usedCount, min(usedCount/delayRatio, l.base)))
	}
	l.roundStart, l.peakCount = now, 0
}

// dampRatio returns the delay ratio of a limit below smallLimit, which only many senders together reach.
func (l *adaptiveLimit) dampRatio(delayRatio float64) float64 {
	// Its rounds have few samples. The tolerated delay falls faster with the limit, so that their noise causes no unequal shares.
	delayRatio *= math.Pow(l.value/smallLimit, 1.0/5)
	// A round with a pause lasts many times the queue delay, so a full reaction to a small error would make the queue oscillate.
	smallError := min(max(delayRatio, 1.0/maxDelayRatio), maxDelayRatio)
	return delayRatio / smallError * math.Pow(smallError, min(l.value, 1)/2)
}
