package health

import (
	"time"

	"github.com/primakv/primakv/internal/wire"
)

const (
	// confirmationTicks gives the peers time to report a stall that they shared with the node.
	confirmationTicks = 3
	// A cooldown lasts twice as long as the previous one, within these bounds, unless the node has
	// been normal for maxCooldownTicks.
	minCooldownTicks = 100
	maxCooldownTicks = 3200
)

// conditionTracker turns the comparison at each tick into a condition that does not flap.
type conditionTracker struct {
	excessTicks   int // The consecutive ticks with an excessive delay.
	isSlow        bool
	cooldownTicks int           // The length of the current or last cooldown, or 0.
	elapsedTicks  int           // Since the node was last slow.
	peakExcess    time.Duration // The longest delay that has made the node slow since it was last normal.
}

// recordTick takes the node's delay if it is excessive, and otherwise 0. transitTicks extends confirmationTicks
// by the time that the peers' reports take to arrive.
func (t *conditionTracker) recordTick(excessiveDelay time.Duration, transitTicks int) {
	t.elapsedTicks++
	if t.excessTicks++; excessiveDelay == 0 {
		t.excessTicks, t.isSlow = 0, false
	}
	if t.isSlow = t.isSlow || t.excessTicks >= confirmationTicks+transitTicks; t.isSlow {
		t.restartCooldown()
		t.peakExcess = max(t.peakExcess, excessiveDelay)
	}
}

func (t *conditionTracker) restartCooldown() {
	switch normalTicks := t.elapsedTicks - t.cooldownTicks; {
	case t.cooldownTicks == 0 || normalTicks > maxCooldownTicks:
		t.cooldownTicks, t.peakExcess = minCooldownTicks, 0
	case normalTicks > 0:
		t.cooldownTicks, t.peakExcess = min(2*t.cooldownTicks, maxCooldownTicks), 0
	}
	t.elapsedTicks = 0
}

// getAllowance returns the lowest reference for the node's delay. A node leads during its cooldown only if the
// other replicas were slow too. Another move would not help then, unless the node has become much slower.
func (t *conditionTracker) getAllowance(isLeading bool) time.Duration {
	if isLeading && t.getCondition() == wire.HealthCondition_HEALTH_COOLDOWN {
		return t.peakExcess
	}
	return 0
}

func (t *conditionTracker) getCondition() wire.HealthCondition {
	switch {
	case t.isSlow:
		return wire.HealthCondition_HEALTH_SLOW
	case t.elapsedTicks < t.cooldownTicks:
		return wire.HealthCondition_HEALTH_COOLDOWN
	}
	return wire.HealthCondition_HEALTH_NORMAL
}
