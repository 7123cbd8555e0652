package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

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
