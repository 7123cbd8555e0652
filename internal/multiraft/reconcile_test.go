package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
)

func TestGroupFollowsTheClusterMap(t *testing.T) {
	c := startCluster(t, 1, smallTiming, 6, threeNodes)
	for _, nodeIDs := range [][]uint32{{1, 2, 4}, {5, 6, 3}, {1}, {2}, {3, 2}, {5, 4, 3, 2, 1}, {6, 1, 2}} {
		c.setPlacement(0, nodeIDs...)
		c.write(0, 100)
		c.waitUntilConverged()
	}
	c.Advance(time.Second)
	for _, id := range []uint32{3, 4, 5} {
		require.Equal(t, []engine.SpaceID{engine.NodeSpace}, c.getNode(id).engine.ListSpaces()) // It holds the tombstones.
	}
}

func TestReplicaThatWasRemovedWhileDownIsDestroyedOnlyWithProof(t *testing.T) {
	c := startCluster(t, 1, smallTiming, 4, threeNodes)
	c.crash(3)
	c.setPlacement(0, 1, 2, 4)
	c.waitUntilConverged()
	c.getNode(3).isIsolated = true
	c.start(3)
	c.Advance(10 * time.Second)
	require.NotNil(t, c.getReplica(3, 0))
	c.getNode(3).isIsolated = false
	c.waitUntilConverged()
}

func TestLeaderWithAnOldMapChangesNothing(t *testing.T) {
	c := startCluster(t, 1, smallTiming, 4, threeNodes)
	oldTopology := newTopology(c.clusterMap)
	c.setPlacement(0, 1, 2, 4)
	c.waitUntilConverged()
	leader := c.getReplica(1, 0)
	leader.worker.topology = oldTopology
	lastIndex := leader.store.lastIndex()
	c.Advance(10 * time.Second)
	require.Equal(t, lastIndex, leader.store.lastIndex())
}
