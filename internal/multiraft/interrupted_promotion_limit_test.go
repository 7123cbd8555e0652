package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/knownbug"
)

// Before the promotion, nodes 1 and 2 resume without node 3. See journal/bug-second-fault-before-a-demotion.md.
func TestGroupResumesAfterAStopOfAllNodesDuringAPromotion(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes)
	restartWithoutNode3 := func() error {
		c.killProcess(1)
		c.killProcess(2)
		c.start(1, 2)
		return c.checkServes()
	}
	c.crash(3)
	c.waitUntilDemoted()
	require.NoError(t, restartWithoutNode3())

	c.start(3)
	// The joint configuration may last less than the millisecond between two checks of waitUntil.
	require.True(t, c.AdvanceUntil(time.Minute, c.getReplica(c.findLeader(0), 0).isJoint))
	c.crash(3)
	knownbug.Expect(t, restartWithoutNode3())

	c.start(3)
	c.write(0, 1)
}
