package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// truncateLogOfSurvivor returns a cluster in which only the stopped node 1 has the last 20 of 25 acknowledged values.
// Node 2 has lost them with the end of its log, and node 3 lags.
func truncateLogOfSurvivor(t *testing.T) *testCluster {
	c := startCluster(t, 1, Timing{}, 3, threeNodes)
	c.write(0, 5)
	c.waitUntilConverged()
	c.crash(3)
	end := c.getNode(2).log.End()
	c.write(0, 20)
	c.crash(1, 2)
	c.getNode(2).log.Truncate(end)
	c.start(2, 3)
	c.requireNoLeader()
	return c
}

func TestRecoveryCountsNoReplicaWithATruncatedLog(t *testing.T) {
	for restartCount := range 2 {
		c := truncateLogOfSurvivor(t)
		for range restartCount {
			c.crash(2)
			c.start(2)
		}
		require.False(t, c.recoverRunningNodes())
		c.discardValuesAfter(5)
		c.write(0, 1)
		c.waitUntil(time.Minute, func() bool { return !c.getNode(2).log.HasLostRecords() })
	}
}

func TestReplicaWithATruncatedLogCountsAfterItHasCaughtUp(t *testing.T) {
	c := truncateLogOfSurvivor(t)
	c.start(1)
	c.waitUntilConverged()
	c.waitUntil(time.Second, func() bool { return !c.getNode(2).log.HasLostRecords() })
	c.crash(1, 2)
	c.start(2)
	require.True(t, c.recoverRunningNodes())
	c.write(0, 1)
	require.Len(t, c.histories[0], 26)
}
