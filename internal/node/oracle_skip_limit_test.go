package node

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/test/knownbug"
)

// Node 3 is stopped while the oracle advances. See journal/bug-oracle-floor-of-an-old-cluster.md.
func TestOracleRepeatsNoTimestampAfterARecoveryFromALongStoppedNode(t *testing.T) {
	c := startCluster(t, 3, 1, Config{})
	c.stopNode(3)
	lastLostTS := c.advanceOracle(4 << 50) // The recovery skips about 3 x 2^50.
	c.stopNode(1)
	c.stopNode(2)
	c.restartNode(3)
	c.recoverWithLoss(1, 2)
	var violation error
	if ts := c.getTimestamp(); ts <= lastLostTS {
		violation = fmt.Errorf("the oracle issues %d, expected more than %d", ts, lastLostTS)
	}
	knownbug.Expect(t, violation)
}

// The job queue discards its cached partition counts when coordinator.GetGeneration rises. See journal/queue-generations.md.
func TestRecoveryFromALongStoppedNodeRaisesTheGenerationOfTimestamps(t *testing.T) {
	const skip = keyspace.RecoveryTimestampSkip
	for _, lostMultiple := range []keyspace.Timestamp{1, 2, 3} {
		c := startCluster(t, 3, 1, Config{})
		c.advanceOracle(skip / 2)
		c.stopNode(3)
		lastLostTS := c.advanceOracle(lostMultiple * skip)
		c.stopNode(1)
		c.stopNode(2)
		c.restartNode(3)
		c.recoverWithLoss(1, 2)
		ts := c.getTimestamp()
		require.Greater(t, ts, lastLostTS)
		var violation error
		if coordinator.GetGeneration(ts) <= coordinator.GetGeneration(lastLostTS) {
			violation = fmt.Errorf("the timestamps %d and %d, before and after the recovery, have one generation", lastLostTS, ts)
		}
		if lostMultiple == 3 { // Node 3 has missed 2.5 x 2^50 timestamps.
			knownbug.Expect(t, violation)
		} else {
			require.NoError(t, violation)
		}
	}
}
