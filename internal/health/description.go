package health

import (
	"fmt"
	"time"

	"github.com/primakv/primakv/api/wire"
)

// Causes lists the causes that a slow node can report.
var Causes = []wire.DelayCause{wire.DelayCause_DELAY_CPU, wire.DelayCause_DELAY_DISK, wire.DelayCause_DELAY_NETWORK}

var causeTexts = map[wire.DelayCause]struct{ name, symptom string }{
	wire.DelayCause_DELAY_CPU:     {"cpu", "its event loops ran late by"},
	wire.DelayCause_DELAY_DISK:    {"disk", "syncs of its log took"},
	wire.DelayCause_DELAY_NETWORK: {"network", "round trips to most of its peers took"},
}

// GetCauseName returns "cpu", "disk" or "network", or "" for any other cause.
func GetCauseName(cause wire.DelayCause) string { return causeTexts[cause].name }

func getDelay(health *wire.NodeHealth) time.Duration {
	return time.Duration(health.GetDelayUs()) * time.Microsecond
}

func roundDelay(microseconds uint64) time.Duration {
	return (time.Duration(microseconds) * time.Microsecond).Round(time.Millisecond)
}

// DescribeHealth returns a predicate for a sentence about the node of health, or "" if it is normal.
func DescribeHealth(health *wire.NodeHealth) string {
	if health.GetCondition() == wire.HealthCondition_HEALTH_NORMAL {
		return ""
	}
	state := "is slow"
	if health.Condition == wire.HealthCondition_HEALTH_COOLDOWN {
		state = "was recently slow"
	}
	texts := causeTexts[health.Cause]
	return fmt.Sprintf("%s (%s): %s %v, against a reference of %v from its peers",
		state, texts.name, texts.symptom, roundDelay(health.DelayUs), roundDelay(health.PeerDelayUs))
}

// IsStalled reports whether the node of health is so slow that its groups cannot serve without all of their
// other replicas.
func IsStalled(health *wire.NodeHealth) bool {
	return health.GetCondition() == wire.HealthCondition_HEALTH_SLOW && getDelay(health) >= time.Second
}
