package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

// The records that a recovery from node 4 would need must not accumulate without a bound.
func TestLaggingNodeHoldsTheSecondaryHorizonForALimitedTime(t *testing.T) {
	for event, config := range map[string]Config{
		"it returns":                {},
		"it is replaced":            {ReplaceAfter: 40 * time.Second},
		"the outcomes have expired": {OutcomeRetention: 30 * time.Second},
	} {
		t.Run(event, func(t *testing.T) {
			c := startCluster(t, 4, 4, config)
			c.stopNode(4)
			c.scheduler.Advance(5 * time.Second)
			ts := c.getTimestamp()
			status := c.waitForStatus(func(status *wire.ClusterStatus) bool { return status.Watermarks.Horizon > ts })
			require.Less(t, status.Watermarks.GetSecondaryHorizon(), ts)
			if event == "it returns" {
				c.restartNode(4)
			}
			c.waitForStatus(func(status *wire.ClusterStatus) bool { return status.Watermarks.GetSecondaryHorizon() > ts })
		})
	}
}
