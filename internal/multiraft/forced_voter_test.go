package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// forEachKillDelay runs test at each of several delays after a forced election, up to the end of its voters' rejoins.
func forEachKillDelay(t *testing.T, test func(t *testing.T, c *testCluster, delay time.Duration)) {
	for delay := time.Duration(0); delay <= 180*time.Millisecond; delay += 15 * time.Millisecond {
		for seed := range uint64(6) {
			t.Run(fmt.Sprintf("delay %v, seed %d", delay, seed), func(t *testing.T) {
				test(t, startCluster(t, seed, Timing{}, 3, threeNodes), delay)
			})
		}
	}
}

// Node 3 stays down. Node 1 wins the election with some seeds and only votes with others. Later kills hit the repeated elections.
func TestGroupResumesAfterKillsOfTheIntactVoterOfAForcedElection(t *testing.T) {
	forEachKillDelay(t, func(t *testing.T, c *testCluster, delay time.Duration) {
		c.winForcedElection()
		for range 3 {
			c.Advance(delay)
			term := c.getReplica(1, 0).store.term
			c.kill(1)
			c.start(1)
			c.waitUntil(time.Minute, func() bool {
				first, second := c.getReplica(1, 0), c.getReplica(2, 0)
				return first != nil && second.store.term > term && (first.leadership != nil || second.leadership != nil)
			})
		}
		c.write(0, 1)
		c.start(3)
		c.waitUntilConverged()
		require.Len(t, c.histories[0], 4)
	})
}

// The forced node 2 lacks a write of nodes 1 and 3. Node 1 then returns to its state of the forced election.
func TestStaleVoterOfAForcedElectionElectsNobody(t *testing.T) {
	for _, isMoved := range []bool{false, true} {
		t.Run(fmt.Sprintf("is moved %t", isMoved), func(t *testing.T) {
			c := startClusterWithForcedWinner(t, 1)
			c.kill(1)
			restore := c.copyDisk(1)
			if isMoved {
				restore = c.copyHost(1)
				c.crash(1)
			}
			c.start(1, 3)
			c.write(0, 1)
			c.waitUntilConverged()
			c.crash(2)
			c.write(0, 1)
			c.crash(3)
			restore()
			c.start(1, 2)
			c.Advance(time.Second)
			c.forceTrust(2)
			c.requireNoLeader()
		})
	}
}

// startClusterWithForcedWinner returns the first cluster in which winForcedElection returns winnerID.
func startClusterWithForcedWinner(t *testing.T, winnerID uint32) *testCluster {
	for seed := uint64(0); ; seed++ {
		require.Less(t, seed, uint64(100), "node %d has won no forced election", winnerID)
		if c := startCluster(t, seed, Timing{}, 3, threeNodes); c.winForcedElection() == winnerID {
			return c
		}
	}
}
