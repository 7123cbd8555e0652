package multiraft

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
)

// kill stops nodes as `kill -9` does, which keeps their markers.
func (c *testCluster) kill(ids ...uint32) {
	for _, id := range ids {
		node := c.getNode(id)
		marker := node.marker
		c.crash(id)
		node.marker = marker
	}
}

// discardValuesAfter accepts the loss of all but the first count values of group 0.
func (c *testCluster) discardValuesAfter(count int) {
	c.histories[0], c.acknowledged[0] = slices.Clone(c.histories[0][:count]), 0
}

// requireSameLogOnEachLeader lets each of nodeIDs lead. The machines check that all apply the same values.
func (c *testCluster) requireSameLogOnEachLeader(nodeIDs ...uint32) {
	c.t.Helper()
	for range nodeIDs {
		nodeIDs = append(nodeIDs[1:], nodeIDs[0])
		c.setPlacement(0, nodeIDs...)
		c.waitUntilConverged()
		c.write(0, 1)
		c.waitUntilConverged()
		require.Equal(c.t, c.histories[0], c.getReplica(nodeIDs[0], 0).machine.wrapped.(*listMachine).values)
	}
}

// Node 1 misses electionCount elections and is recovered with the wiped node 3. Node 2 then returns with its data.
func TestReplicaFromBeforeAForcedElectionIsReplaced(t *testing.T) {
	for name, stop := range map[string]func(*testCluster){
		"rebooted":    func(c *testCluster) { c.crash(2) },
		"killed":      func(c *testCluster) { c.kill(2) },
		"partitioned": func(c *testCluster) { c.getNode(2).isIsolated = true },
	} {
		for _, electionCount := range []int{1, 4} {
			for _, laterCount := range []int{2, 200} {
				t.Run(fmt.Sprintf("%s after %d elections and %d later values", name, electionCount, laterCount), func(t *testing.T) {
					c := startCluster(t, 1, smallTiming, 3, threeNodes)
					c.write(0, 3)
					c.waitUntilConverged()
					c.crash(1)
					c.waitUntilDemoted()
					for range electionCount - 1 {
						c.write(0, 1)
						leaderID := c.findLeader(0)
						c.kill(leaderID)
						c.start(leaderID)
					}
					c.write(0, 60)
					c.Advance(time.Second)
					stop(c)
					c.wipe(3)
					c.start(1, 3)
					c.requireNoLeader()
					histories := c.histories[0]
					c.discardValuesAfter(3)
					c.forceTrust(1)
					c.write(0, laterCount)
					c.Advance(time.Second)
					c.restartWithLostValues(2, histories)
					c.getNode(2).isIsolated = false
					c.waitUntilConverged()
					require.NotZero(t, keyspace.GetIncarnation(c.getReplica(2, 0).id))
					c.requireSameLogOnEachLeader(1, 2, 3)
					require.Len(t, c.histories[0], 3+laterCount+3)
				})
			}
		}
	}
}

// restartWithLostValues starts a stopped node, which applies its log of lostHistory before it gets any message.
func (c *testCluster) restartWithLostValues(id uint32, lostHistory []uint64) {
	if node := c.getNode(id); node.process == nil {
		current := c.histories[0]
		c.histories[0], node.isIsolated = lostHistory, true
		c.start(id)
		c.Advance(300 * time.Millisecond)
		c.histories[0], node.isIsolated = current, false
	}
}

// Node 2 has a replica ID, or a tombstone, above every index of the recovered log.
func TestForcedLeaderReplacesAnIncarnationThatItHasLost(t *testing.T) {
	for name, lastNodes := range map[string][]uint32{"replica": {2, 1, 3}, "tombstone": {1, 3, 4}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, Timing{}, 4, threeNodes)
			restore := c.copyDisk(1)
			c.write(0, 100)
			c.wipe(2)
			c.start(2)
			c.waitUntilConverged()
			c.setPlacement(0, lastNodes...)
			c.waitUntilConverged()
			c.Advance(time.Second)
			c.crash(2)
			c.wipe(3, 4)
			restore()
			lostHistory := c.histories[0]
			c.discardValuesAfter(0)
			c.start(1, 3, 4)
			c.forceTrust(1)
			c.write(0, 1)
			c.Advance(time.Second)
			c.restartWithLostValues(2, lostHistory)
			c.requireSameLogOnEachLeader(1, 2, 3)
		})
	}
}

func TestReplicaThatOnlyALostEntryHasAddedIsDestroyed(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 4, threeNodes)
	restore := c.copyDisk(1)
	c.write(0, 100)
	c.setPlacement(0, 1, 3, 4)
	c.waitUntilConverged()
	c.crash(4)
	c.wipe(2, 3)
	restore()
	lostHistory := c.histories[0]
	c.discardValuesAfter(0)
	c.setPlacement(0, 1, 2, 3)
	c.start(1, 2, 3)
	c.forceTrust(1)
	c.waitUntilConverged()
	c.restartWithLostValues(4, lostHistory)
	c.waitUntilConverged()
}

// Node 1 has the configuration {1, 2, 3}, and the wiped node 3 votes for it. The running node 4 has later values.
func TestForcedElectionYieldsToAReachableReplicaWithLaterEntries(t *testing.T) {
	for seed := range uint64(10) {
		c := startCluster(t, seed, Timing{}, 4, threeNodes)
		c.crash(1)
		c.setPlacement(0, 2, 1, 4)
		c.waitUntil(time.Minute, func() bool {
			r := c.getReplica(4, 0)
			return r != nil && r.isVoter(r.id) && !r.isMember(3)
		})
		c.wipe(3)
		c.write(0, 30)
		c.crash(2)
		c.start(1, 3)
		c.requireNoLeader()
		c.forceTrust(1)
		c.write(0, 1)
		require.Len(t, c.histories[0], 31)
	}
}

// The group has moved from {1, 2, 3} to {4, 5, 6} while node 3 was down, and node 1 has lost its tombstone.
func TestForcedElectionDoesNotSplitAGroupThatHasMoved(t *testing.T) {
	for name, stoppedNodeIDs := range map[string][]uint32{"current nodes run": nil, "current nodes are down": {4, 5, 6}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, Timing{}, 6, threeNodes)
			c.crash(3)
			for _, nodeIDs := range [][]uint32{{1, 2, 4}, {4, 2, 5}, {4, 5, 6}} {
				c.setPlacement(0, nodeIDs...)
				c.waitUntilConverged()
			}
			c.write(0, 20)
			c.kill(stoppedNodeIDs...)
			c.wipe(1)
			c.start(1, 3)
			c.forceTrust(3)
			require.False(t, c.advanceUntil(10*time.Second, func() bool {
				r := c.getReplica(3, 0)
				return r != nil && r.leadership != nil
			}))
			c.start(stoppedNodeIDs...)
			c.waitUntilConverged()
			require.Len(t, c.histories[0], 20)
		})
	}
}

// moveToNewHost restarts a node without its marker, and returns a function that stops it and returns it to its former host.
func (c *testCluster) moveToNewHost(id uint32) (returnToFormerHost func()) {
	c.Advance(time.Second)
	node := c.getNode(id)
	restore, marker := c.copyDisk(id), node.marker
	c.crash(id)
	c.start(id)
	return func() {
		restore()
		node.marker = marker
	}
}

func TestForcedElectionVoidsTheMarkerOfAFormerHost(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes)
	c.kill(1)
	c.write(0, 1)
	returnToFormerHost := c.moveToNewHost(2)
	c.requireNoLeader()
	c.forceTrust(2)
	c.write(0, 1)
	c.start(1)
	c.waitUntilConverged()
	c.kill(1)
	c.write(0, 1)
	c.kill(3)
	returnToFormerHost()
	c.start(1, 2)
	c.requireNoLeader()
	c.start(3)
	c.waitUntilConverged()
}

func TestFenceOutlastsAReboot(t *testing.T) {
	for name, laterCount := range map[string]int{"in the log": 1, "in a checkpoint": 300} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, smallTiming, 3, threeNodes)
			returnToFormerHost := c.moveToNewHost(3)
			c.waitUntilConverged()
			c.write(0, laterCount)
			c.Advance(time.Second)
			c.crash(2)
			c.write(0, 1)
			c.kill(1)
			returnToFormerHost()
			c.start(2, 3)
			c.forceTrust(2)
			c.requireNoLeader()
			c.start(1)
			c.waitUntilConverged()
		})
	}
}

// Each recovery starts from the first configuration and term, and reaches no replica of the other.
func TestLaterOfTwoIndependentRecoveriesPrevails(t *testing.T) {
	for seed := range uint64(10) {
		c := startCluster(t, seed, Timing{}, 3, threeNodes)
		c.crash(2)
		c.Advance(time.Second)
		c.wipe(3)
		c.start(3)
		c.forceTrust(1)
		c.write(0, 20)
		c.Advance(time.Second)
		c.kill(1)
		c.wipe(3)
		lostHistory := c.histories[0]
		c.discardValuesAfter(0)
		c.start(2, 3)
		c.forceTrust(2)
		c.write(0, 5)
		c.Advance(time.Second)
		c.restartWithLostValues(1, lostHistory)
		c.requireSameLogOnEachLeader(1, 2, 3)
		require.Len(t, c.histories[0], 8)
	}
}

// Without a lost disk, a forced election must keep every value, whenever and wherever an operator asks for one.
func TestForcedTrustOfCurrentDisksLosesNothingUnderRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, seed, smallTiming, 5, threeNodes, []uint32{3, 4, 5}, []uint32{2, 1, 3, 4, 5})
			c.lossRate = c.Rand().Float64() / 20
			for range 30 {
				c.injectFault()
				if node := c.drawNode(); node.process != nil {
					c.crash(node.id)
					c.start(node.id)
					c.forceTrust(node.id)
				}
				c.runLoad(c.drawDelay(4 * time.Second))
			}
			c.lossRate = 0
			for _, node := range c.nodes {
				if node.isIsolated = false; node.process == nil {
					c.start(node.id)
				}
			}
			c.waitUntilConverged()
		})
	}
}
