package health

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/wire"
)

// Causes lists the causes that a slow or blocked node can report.
var Causes = slices.Sorted(maps.Keys(causeTexts))

var causeTexts = map[wire.DelayCause]struct{ name, symptom, repair string }{
	wire.DelayCause_DELAY_CPU:         {name: "cpu", symptom: "its event loops ran late by", repair: "repair its machine"},
	wire.DelayCause_DELAY_DISK:        {name: "disk", symptom: "syncs of its log took", repair: "repair its machine"},
	wire.DelayCause_DELAY_NETWORK:     {name: "network", symptom: "round trips to most of its peers took", repair: "repair its machine"},
	wire.DelayCause_DELAY_STORAGE:     {name: "storage", repair: "repair its disk (if all nodes are blocked under load, reduce the load or raise --memory-limit instead)"},
	wire.DelayCause_DELAY_ORACLE:      {name: "oracle", repair: "repair its links to the nodes that hold the metadata"},
	wire.DelayCause_DELAY_CERTIFICATE: {name: "certificate", repair: "renew node.crt and send the node SIGHUP, or restart it if ca.crt changes too"},
	wire.DelayCause_DELAY_RESPONSES:   {name: "responses", repair: "repair the proxy or firewall in front of its advertised address"},
}

// GetCauseName returns one word for each of Causes, and "" for any other cause.
func GetCauseName(cause wire.DelayCause) string { return causeTexts[cause].name }

// GetRepairAction returns what an operator does to end cause.
func GetRepairAction(cause wire.DelayCause) string { return causeTexts[cause].repair }

// IsBlocked reports whether the node of health cannot serve.
func IsBlocked(health *wire.NodeHealth) bool {
	return health.GetCondition() == wire.HealthCondition_HEALTH_BLOCKED
}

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
	verb, texts := "is", causeTexts[health.Cause]
	if health.Condition == wire.HealthCondition_HEALTH_COOLDOWN {
		verb = "was recently"
	}
	if health.Detail != "" {
		return fmt.Sprintf("%s blocked (%s): %s", verb, texts.name, health.Detail)
	}
	return fmt.Sprintf("%s slow (%s): %s %v, against a reference of %v from its peers",
		verb, texts.name, texts.symptom, roundDelay(health.DelayUs), roundDelay(health.PeerDelayUs))
}

// IsStalled reports whether the node of health is blocked, or so slow that its groups cannot serve without all of
// their other replicas.
func IsStalled(health *wire.NodeHealth) bool {
	return IsBlocked(health) || health.GetCondition() == wire.HealthCondition_HEALTH_SLOW && getDelay(health) >= time.Second
}
