package health

import "github.com/primakv/primakv/api/wire"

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
	cooldownTicks int // The length of the current or last cooldown, or 0.
	elapsedTicks  int // Since the node was last slow.
}

func (t *conditionTracker) recordTick(isDelayExcessive bool) {
	t.elapsedTicks++
	if t.excessTicks++; !isDelayExcessive {
		t.excessTicks = 0
	}
	if t.excessTicks >= confirmationTicks {
		t.restartCooldown()
	}
}

func (t *conditionTracker) restartCooldown() {
	switch normalTicks := t.elapsedTicks - t.cooldownTicks; {
	case t.cooldownTicks == 0 || normalTicks > maxCooldownTicks:
		t.cooldownTicks = minCooldownTicks
	case normalTicks > 0:
		t.cooldownTicks = min(2*t.cooldownTicks, maxCooldownTicks)
	}
	t.elapsedTicks = 0
}

func (t *conditionTracker) getCondition() wire.HealthCondition {
	switch {
	case t.excessTicks >= confirmationTicks:
		return wire.HealthCondition_HEALTH_SLOW
	case t.elapsedTicks < t.cooldownTicks:
		return wire.HealthCondition_HEALTH_COOLDOWN
	}
	return wire.HealthCondition_HEALTH_NORMAL
}
