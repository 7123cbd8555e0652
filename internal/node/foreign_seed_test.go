package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/knownbug"
)

// Node 1 of "test" has two seeds. One address now belongs to a live node of "other". The second does not answer, and "other"
// has it as a dead member.
func TestWipedNodeJoinsNoOtherClusterThatHasAllItsSeeds(t *testing.T) {
	c := startCluster(t, 3, 2, Config{})
	c.startOtherCluster()
	c.stopNode(13)
	c.startEmptyNode(1, 11, 13)
	c.scheduler.Advance(time.Minute)
	require.Empty(t, c.getNode(1).ClusterID())

	c.stopNode(2)
	c.stopNode(3)
	c.scheduler.Advance(time.Minute)
	require.Empty(t, c.getNode(1).ClusterID(), "after the announcements have ended")
}

// Without an announcement, node 1 has the inputs of a new node of "other". See journal/bug-wiped-node-joins-a-cluster-that-has-both-seeds.md.
func TestWipedNodeOfAStoppedClusterJoinsNoOtherThatHasAllItsSeeds(t *testing.T) {
	c := startCluster(t, 3, 2, Config{})
	c.startOtherCluster()
	for _, number := range []int{2, 3, 13} {
		c.stopNode(number)
	}
	c.startEmptyNode(1, 11, 13)
	c.scheduler.Advance(time.Minute)
	var violation error
	if clusterID := c.getNode(1).ClusterID(); clusterID == "other" {
		violation = fmt.Errorf("the wiped node has joined cluster %q", clusterID)
	}
	knownbug.Expect(t, violation)
}

func TestNewNodeThatAnotherClusterProbesJoinsOnceAllItsSeedsAnswer(t *testing.T) {
	c := startCluster(t, 3, 2, Config{})
	c.startOtherCluster()
	c.stopNode(13)
	c.startEmptyNode(1, 11, 13)
	c.scheduler.Advance(time.Minute)
	c.restartNode(13)
	c.waitUntilMember(1, "other")
}
