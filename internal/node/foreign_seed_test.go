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

// startClusterWithMarkers starts the cluster "test" on machines that keep a cluster marker.
func startClusterWithMarkers(t *testing.T, nodeCount int) *cluster {
	c := startCluster(t, nodeCount, 2, Config{})
	c.clusterIDsByAddress = map[string]string{}
	for number := 1; number <= nodeCount; number++ {
		c.restartNode(number)
	}
	c.waitUntilReady()
	return c
}

// stopClusterBesideOther returns the stopped cluster "test" beside "other", whose node 13 is dead.
func stopClusterBesideOther(t *testing.T) *cluster {
	c := startClusterWithMarkers(t, 3)
	c.startOtherCluster()
	for _, number := range []int{1, 2, 3, 13} {
		c.stopNode(number)
	}
	return c
}

func TestWipedNodeOfAStoppedClusterJoinsNoOtherThatHasAllItsSeeds(t *testing.T) {
	c := stopClusterBesideOther(t)
	c.startEmptyNode(1, 11, 13)
	c.scheduler.Advance(time.Minute)
	require.Empty(t, c.getNode(1).ClusterID())

	c.config.ClusterID = "other"
	c.startEmptyNode(1, 11, 13)
	c.waitUntilMember(1, "other")
}

// The address of node 13 has passed to a node of the stopped cluster, and "other" still probes it.
func TestWipedNodeTakesNoIDOfAnotherClusterThatHadItsAddress(t *testing.T) {
	for _, join := range [][]int{{11, 12}, {12}, {}} {
		c := stopClusterBesideOther(t)
		c.clusterIDsByAddress[getAddress(13)] = "test"
		if len(join) > 0 {
			c.stopNode(12)
		}
		c.startEmptyNode(13, join...)
		c.scheduler.Advance(time.Minute)
		require.Empty(t, c.getNode(13).ClusterID(), "seeds %v", join)
	}
}

func TestClusterIsRecreatedAndExtendedOnTheSameMachines(t *testing.T) {
	c := startClusterWithMarkers(t, 4)
	for number := 1; number <= 3; number++ {
		c.startEmptyNode(number, 1, 2, 3)
	}
	c.stopNode(4)
	c.prepareNodes("other", 1, 3, 1)
	require.Nil(t, c.activateNode(1, "other"))
	c.waitUntilMember(3, "other")
	c.startEmptyNode(4, 1, 2, 3)
	c.waitUntilMember(4, "other")

	c.stopNode(1)
	c.startEmptyNode(4, 1, 2, 3)
	c.waitUntilMember(4, "other")
}

// Node 1 has the inputs of a new node of "other". See journal/bug-wiped-node-joins-a-cluster-that-has-both-seeds.md.
func TestNodeOnANewMachineJoinsNoOtherClusterThatHasAllItsSeeds(t *testing.T) {
	c := stopClusterBesideOther(t)
	clear(c.clusterIDsByAddress)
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
