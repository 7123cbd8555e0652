package node

import (
	"fmt"
	"slices"
	"testing"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/test/knownbug"
)

// Resetting OracleFloor in the survivors' maps stands for a metadata leader of the previous release, which never advances it.
// See journal/bug-oracle-floor-of-an-old-cluster.md.
func TestOracleRepeatsNoTimestampAfterTheLossOfAllMetadataReplicasBeforeTheUpgrade(t *testing.T) {
	const nodeCount = 6
	c := startCluster(t, nodeCount, 1, Config{})
	initialFloor := c.getNode(1).ClusterMap().OracleFloor
	lastLostTS := c.advanceOracle(oldClusterTS)
	var members []int
	for _, nodeID := range c.getNode(1).ClusterMap().Groups[keyspace.MetadataGroup].NodeIds {
		members = append(members, int(nodeID))
		c.stopNode(int(nodeID))
	}
	for number := 1; number <= nodeCount; number++ {
		if !slices.Contains(members, number) {
			c.getNode(number).ClusterMap().OracleFloor = initialFloor
		}
	}
	c.recoverWithLoss(members...)
	var violation error
	if ts := c.getTimestamp(); ts <= lastLostTS {
		violation = fmt.Errorf("the oracle issued %d after the recovery, expected more than %d", ts, lastLostTS)
	}
	knownbug.Expect(t, violation)
}
