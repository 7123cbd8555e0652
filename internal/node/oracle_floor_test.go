package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/oracle"
)

// oldClusterTS exceeds all that a recovery skips.
const oldClusterTS = 8 * keyspace.RecoveryTimestampSkip

// advanceOracle returns a timestamp above target, and leaves the nodes time to receive the map.
func (c *cluster) advanceOracle(target keyspace.Timestamp) keyspace.Timestamp {
	for ts := c.getTimestamp(); ts < target; {
		request := newTimestampRequest()
		request.GetGetTimestamps().Above = ts + oracle.MaxJump
		response := c.callLeader(request)
		require.Nil(c.t, response.Error)
		ts = response.GetTimestamps().First
	}
	c.scheduler.Advance(5 * time.Second)
	return c.getTimestamp()
}

func TestOracleOfAnOldClusterRepeatsNoTimestampAfterTheLossOfAllMetadataReplicas(t *testing.T) {
	c := startCluster(t, 6, 1, Config{})
	lastLostTS := c.advanceOracle(oldClusterTS)
	var members []int
	for _, nodeID := range c.getNode(1).ClusterMap().Groups[keyspace.MetadataGroup].NodeIds {
		members = append(members, int(nodeID))
		c.stopNode(int(nodeID))
	}
	c.recoverWithLoss(members...)
	require.Greater(t, c.getTimestamp(), lastLostTS)
}

// The lost nodes have had a recovery of their own. The skip for it must count from the oracle's position.
func TestOracleOfAnOldClusterSkipsARecoveryThatOnlyLostNodesKnow(t *testing.T) {
	c := startCluster(t, 3, 1, Config{})
	c.advanceOracle(oldClusterTS)
	c.stopNode(1)
	c.stopNode(3)
	c.recoverWithLoss(1, 3)
	lastLostTS := c.getTimestamp()
	c.stopNode(2)
	c.scheduler.Advance(10 * time.Minute) // The skip grows with the time between the recoveries.

	c.restartNode(1)
	c.client = c.newClient()
	c.recoverWithLoss(2, 3)
	require.Greater(t, c.getTimestamp(), lastLostTS)
}

// Resetting OracleFloor in the survivors' maps stands for a metadata leader of the previous release, which never advances it.
func TestOracleRepeatsNoTimestampAfterTheLossOfAllMetadataReplicasBeforeTheUpgrade(t *testing.T) {
	const nodeCount = 6
	for _, isRestarted := range []bool{false, true} {
		c := startCluster(t, nodeCount, 2, Config{})
		initialFloor := c.getNode(1).ClusterMap().OracleFloor
		lastLostTS := c.advanceOracle(oldClusterTS)
		c.scheduler.Advance(30 * time.Second) // The safe point of the shards trails the oracle by the version retention.
		var members []int
		for _, nodeID := range c.getNode(1).ClusterMap().Groups[keyspace.MetadataGroup].NodeIds {
			members = append(members, int(nodeID))
			c.stopNode(int(nodeID))
		}
		for number := 1; number <= nodeCount; number++ {
			if slices.Contains(members, number) {
				continue
			}
			if isRestarted {
				c.stopNode(number)
				c.restartNode(number)
			}
			c.getNode(number).ClusterMap().OracleFloor = initialFloor
		}
		c.recoverWithLoss(members...)
		require.Greater(t, c.getTimestamp(), lastLostTS, "isRestarted: %t", isRestarted)
	}
}
