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

// Group 1 is idle, so only the state of the node can end its shortage.
func TestMemoryShortageOfAFollowerWithHungStorageDoesNotCount(t *testing.T) {
	for name, setHung := range map[string]func(c *testCluster, isHung bool){
		"sync": func(c *testCluster, isHung bool) {
			if c.getNode(3).syncDelay = 0; isHung {
				c.getNode(3).syncDelay = 16 * time.Second
			}
		},
		"apply": func(c *testCluster, isHung bool) { c.blockApplying(isHung, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, Timing{}, 3, threeNodes, threeNodes)
			requireShortageAfter := func(delay time.Duration, expected bool) {
				c.Advance(delay)
				require.Equal(t, expected, c.getReplica(1, 0).HasFollowerShortOfMemory())
				require.Equal(t, expected, c.getReplica(1, 1).HasFollowerShortOfMemory())
			}
			c.getNode(3).process.host.config.IsShortOfMemory = func() bool { return true }
			setHung(c, true)
			c.write(0, 1)
			requireShortageAfter(5*time.Second, true)
			requireShortageAfter(10*time.Second, false)
			setHung(c, false)
			requireShortageAfter(2*time.Second, true)
		})
	}
}
