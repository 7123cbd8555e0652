package eventloop

import (
	"math"
	"time"
)

// An interval saves CPU time if requests arrive at their own rate. If the callers instead wait for
// their responses, it also lowers their rate, although processors are idle. No count tells the two
// apart, so a node compares its rate with and without the interval. One node adds only a part of the
// callers' latency, so all nodes do that at the same times of their wall clocks. If those disagree, a
// trial finds no difference, and the interval stays. See journal/tick.md.

const (
	// trialSlot exceeds the latency of a transaction, after which a change of the pace has settled.
	trialSlot = 50 * time.Millisecond
	// slotsPerTrial is no whole second, so that no periodic load meets the same slot each time.
	slotsPerTrial = 22

	// An interval is harmful while the rate without it is higher by maxRateLoss.
	maxRateLoss = 0.12
	// A trial changes the mean loss by 1/trialStepDivisor, and counts as a loss or gain of at most
	// maxTrialLoss. One stall therefore decides nothing.
	trialStepDivisor = 4
	maxTrialLoss     = 0.4
)

// The first slots of a trial. The others use its result.
const (
	settleWithoutInterval = iota
	measureWithoutInterval
	settleWithInterval
	measureWithInterval
)

// intervalTrial finds out whether the interval for many senders lowers their rate.
type intervalTrial struct {
	slot         int64 // The number of trialSlots since the Unix epoch.
	slotStart    time.Time
	requestCount int // Since slotStart.
	// isRunning means that this trial has had all its slots so far, and was enabled in each.
	isRunning           bool
	rateWithoutInterval float64
	meanLoss            float64 // Of the logarithm of the rate.
}

func (t *intervalTrial) isHarmful() bool { return t.meanLoss > maxRateLoss }

// allowsInterval reports whether the current slot may use the interval.
func (t *intervalTrial) allowsInterval() bool {
	if t.isRunning {
		return t.slot%slotsPerTrial >= settleWithInterval
	}
	return !t.isHarmful()
}

// advance moves to the slot of now. No trial runs unless isEnabled.
func (t *intervalTrial) advance(now time.Time, isEnabled bool) {
	slot := now.UnixNano() / int64(trialSlot)
	if slot == t.slot {
		return
	}
	rate := float64(t.requestCount+1) / now.Sub(t.slotStart).Seconds()
	t.isRunning = t.isRunning && slot == t.slot+1
	switch ended := t.slot % slotsPerTrial; {
	case t.isRunning && ended == measureWithoutInterval:
		t.rateWithoutInterval = rate
	case t.isRunning && ended == measureWithInterval:
		loss := min(max(math.Log(t.rateWithoutInterval/rate), -maxTrialLoss), maxTrialLoss)
		t.meanLoss += (loss - t.meanLoss) / trialStepDivisor
		t.isRunning = false
	}
	t.isRunning = isEnabled && (t.isRunning || slot%slotsPerTrial == settleWithoutInterval)
	t.slot, t.slotStart, t.requestCount = slot, now, 0
}
