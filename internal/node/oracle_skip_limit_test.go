package node

import (
	"fmt"
	"testing"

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
