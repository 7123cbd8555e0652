package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Node 1 is down while node 4 is added. The only other replica that keeps its disk can win no election.
func TestForcedCandidateCopiesTheEntriesOfAReplicaThatIsNoVoter(t *testing.T) {
	for name, loseVoters := range map[string]func(*testCluster){
		"learner": func(c *testCluster) {
			c.waitUntil(time.Minute, func() bool {
				r := c.getReplica(4, 0)
				return r != nil && r.store.commit >= c.getReplica(c.findLeader(0), 0).store.commit
			})
			require.False(c.t, c.getReplica(4, 0).isVoter(c.getReplica(4, 0).id))
			c.crash(2)
			c.wipe(3)
			c.start(3)
		},
		"removed replica": func(c *testCluster) {
			c.waitUntil(time.Minute, func() bool { return !c.getReplica(3, 0).isMember(3) })
			c.crash(2)
			c.wipe(4)
			c.start(4)
		},
	} {
		for _, valueCount := range []int{5, 500} { // The second needs a snapshot.
			for seed := range uint64(10) {
				t.Run(fmt.Sprintf("%s with %d values and seed %d", name, valueCount, seed), func(t *testing.T) {
					c := startCluster(t, seed, smallTiming, 4, threeNodes)
					c.crash(1)
					c.write(0, valueCount)
					c.setPlacement(0, 2, 1, 4)
					loseVoters(c)
					c.start(1)
					c.requireNoLeader()
					c.lossRate = float64(seed%2) / 20
					c.forceTrust(1)
					c.waitUntil(time.Minute, func() bool { return c.findLeader(0) != 0 })
					c.lossRate = 0
					c.start(2)
					c.requireSameLogOnEachLeader(1, 2, 4)
					require.Len(t, c.histories[0], valueCount+3)
				})
			}
		}
	}
}

func TestCatchUpContinuesWithoutAPauseBetweenMessages(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 4, threeNodes)
	c.crash(1)
	c.write(0, 1)
	for range 20 {
		c.call(c.findLeader(0), c.makeWrite(0, maxMessageSize/2))
		c.write(0, 1)
	}
	c.setPlacement(0, 2, 1, 4)
	c.waitUntil(time.Minute, func() bool { return !c.getReplica(3, 0).isMember(3) })
	c.crash(2)
	c.wipe(4)
	c.start(1, 4)
	c.requireNoLeader()
	c.forceTrust(1)
	candidate := c.getReplica(1, 0)
	c.waitUntil(time.Minute, func() bool { return candidate.store.commit > 1 })
	c.Advance(100 * time.Millisecond)
	require.Equal(t, c.getReplica(3, 0).store.commit, candidate.store.commit)
	c.write(0, 1)
	require.Len(t, c.histories[0], 42)
}
