package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/primakv/primakv/test/knownbug"
)

// Node 1 of "test" has two seeds. One address now belongs to a live node of "other". The second does not answer, and "other"
// has it as a dead member. See journal/bug-wiped-node-joins-a-cluster-that-has-both-seeds.md.
func TestWipedNodeJoinsNoOtherClusterThatHasAllItsSeeds(t *testing.T) {
	c := startCluster(t, 3, 2, Config{})
	c.startOtherCluster()
	c.stopNode(13)
	c.startEmptyNode(1, 11, 13)
	c.scheduler.Advance(time.Minute)
	var violation error
	if clusterID := c.getNode(1).ClusterID(); clusterID == "other" {
		violation = fmt.Errorf("the wiped node has joined cluster %q", clusterID)
	}
	knownbug.Expect(t, violation)
}
