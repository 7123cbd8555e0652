package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startWithRemovedReplica returns a cluster whose group 0 has moved from node 3 to node 4. Node 3 is down, and has its replica.
func startWithRemovedReplica(t *testing.T, seed uint64) *testCluster {
	c := startCluster(t, seed, smallTiming, 6, threeNodes)
	c.write(0, 100)
	c.waitUntilConverged()
	c.getNode(3).engine.Flush()
	c.crash(3)
	c.setPlacement(0, 1, 2, 4)
	c.waitUntilConverged()
	return c
}

// corruptValueOn returns once the damage has stopped the replicas of nodeIDs.
func (c *testCluster) corruptValueOn(index uint64, nodeIDs ...uint32) {
	for _, id := range nodeIDs {
		c.corruptValue(id, index)
	}
	for _, id := range nodeIDs {
		c.waitUntil(time.Second, c.getReplica(id, 0).needsRepair)
	}
}

func TestRemovedReplicaSuppliesTheOnlyReadableCopy(t *testing.T) {
	for name, test := range map[string]struct{ isMemberDown, isRemovedReplicaDamaged bool }{
		"all members confirm the removal": {false, false},
		"one member is down":              {true, false},
		"removed replica is damaged":      {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(5) {
				c := startWithRemovedReplica(t, seed)
				c.corruptValueOn(10, 1, 2, 4)
				if test.isMemberDown {
					c.crash(4)
				}
				c.lossRate = 0.01 * float64(seed)
				c.start(3)
				if test.isRemovedReplicaDamaged {
					c.waitUntil(time.Second, func() bool { return c.getReplica(3, 0) != nil })
					c.corruptValueOn(30, 3)
				}
				require.NoError(t, c.checkServes(), "seed %d", seed)
				if test.isMemberDown {
					c.start(4)
				}
				c.lossRate = 0
				c.write(0, 1)
				c.waitUntilConverged()
			}
		})
	}
}

func TestRemovedReplicaSuppliesNoChangedRange(t *testing.T) {
	c := startWithRemovedReplica(t, 1)
	c.write(0, 500)
	c.waitUntilConverged()
	c.corruptValueOn(200, 1, 2, 4)
	c.start(3)
	c.requireNoLeader()
}

// Node 3 returns on an earlier copy of its disk, and is removed because it has lost entries.
// A new incarnation would delete its checkpoint.
func TestRolledBackReplicaSuppliesTheOnlyReadableCopy(t *testing.T) {
	c := startCluster(t, 1, smallTiming, 3, threeNodes)
	c.write(0, 100)
	c.waitUntilConverged()
	c.getNode(3).engine.Flush()
	restoreDisk := c.copyDisk(3)
	c.write(0, 100)
	c.waitUntilConverged()
	restoreDisk()
	c.filter = isNotSnapshot
	c.corruptValueOn(10, 2)
	c.Advance(time.Second)
	c.corruptValueOn(10, 1)
	c.start(3)
	c.waitUntil(time.Second, func() bool { return c.getReplica(1, 0).hasRemoved(3) })
	require.NoError(t, c.checkServes())
	c.filter = nil
	c.write(0, 1)
	c.waitUntilConverged()
	require.Len(t, c.histories[0], 201)
}
