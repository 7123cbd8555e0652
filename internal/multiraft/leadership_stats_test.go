package multiraft

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQuorumWaitIsThatOfTheFasterFollower(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes, threeNodes)
	c.getNode(2).syncDelay, c.getNode(3).syncDelay = 5*time.Millisecond, 15*time.Millisecond
	host := c.getNode(1).process.host
	before := host.GetLeadershipStats().QuorumWaits
	c.write(1, 10)
	after := host.GetLeadershipStats().QuorumWaits
	require.Equal(t, before[0], after[0])
	require.EqualValues(t, 10, after[1].SampleCount-before[1].SampleCount)
	require.InDelta(t, 6*time.Millisecond, (after[1].Total-before[1].Total)/10, float64(time.Millisecond))
	require.Empty(t, c.getNode(2).process.host.GetLeadershipStats().QuorumWaits)
}

func TestTransfersAreCountedByReason(t *testing.T) {
	for reason, cause := range map[string]func(*testCluster){
		"balance":   func(c *testCluster) { c.setPlacement(0, 2, 1, 3) },
		"removal":   func(c *testCluster) { c.setPlacement(0, 2, 3, 4) },
		"shutdown":  func(c *testCluster) { c.getNode(1).process.host.TransferLeaderships(func() {}) },
		"damage":    func(c *testCluster) { c.damage(1) },
		"slow_node": func(c *testCluster) { c.getNode(1).syncDelay = time.Second; c.write(0, 1) },
	} {
		t.Run(reason, func(t *testing.T) {
			c := startCluster(t, 1, Timing{}, 4, threeNodes)
			c.write(0, 1)
			c.Advance(5 * time.Second)
			host := c.getNode(1).process.host
			require.InDelta(t, 1, host.GetLeadershipStats().Slowness, 0.01)
			cause(c)
			c.waitUntil(time.Minute, func() bool { return c.findLeader(0) > 1 })
			counts := host.GetLeadershipStats().TransferCounts
			maps.DeleteFunc(counts, func(_ string, count uint64) bool { return count == 0 })
			require.Equal(t, map[string]uint64{reason: 1}, counts)
		})
	}
}
