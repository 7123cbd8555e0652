package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaderKnowsTheMemoryShortageOfALiveFollower(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes)
	leader := c.getReplica(1, 0)
	for _, isShort := range []bool{true, false, true} {
		c.getNode(3).process.host.config.IsShortOfMemory = func() bool { return isShort }
		c.Advance(time.Second)
		require.Equal(t, isShort, leader.HasFollowerShortOfMemory())
	}
	c.crash(3)
	c.Advance(time.Second)
	require.False(t, leader.HasFollowerShortOfMemory())
}
