package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaderBelowItsReserveKeepsNoExtraLogForADeadFollower(t *testing.T) {
	c := startCluster(t, 1, smallTiming, 3, threeNodes, threeNodes)
	c.waitUntilConverged()
	c.setFreeSpace(ampleFreeBytes, ampleFreeBytes, ampleFreeBytes)
	c.crash(3)
	c.write(1, 2000)
	c.Advance(3 * time.Second)
	require.Greater(t, c.measureRetainedLog(1), 3*int(smallTiming.LogRetentionBytes))

	c.setFreeSpace(testReserveBytes-1, ampleFreeBytes)
	require.Less(t, c.measureRetainedLog(1), 2*int(smallTiming.LogRetentionBytes))
	c.start(3)
	c.waitUntilConverged()
}
