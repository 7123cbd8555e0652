package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/knownbug"
)

// See journal/bug-second-fault-before-a-demotion.md.
func TestGroupResumesAfterARestartBeforeADemotion(t *testing.T) {
	for name, injectFault := range map[string]func(c *testCluster){
		"1 s after a crash": func(c *testCluster) {
			c.crash(3)
			c.Advance(time.Second)
		},
		"30 s after a disk hangs": func(c *testCluster) {
			c.getNode(3).isSyncHung = true
			c.write(0, 1)
			c.Advance(30 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, Timing{}, 3, threeNodes)
			c.write(0, 1)
			injectFault(c)
			c.killProcess(1)
			c.start(1)
			knownbug.Expect(t, c.checkServes())

			c.crash(3)
			c.getNode(3).isSyncHung = false
			c.start(3)
			c.write(0, 1)
		})
	}
}

// Nodes 1 and 3 are a connected majority of the replicas. See journal/bug-second-fault-before-a-demotion.md.
func TestDemotedVoterReturnsInPlaceOfADeadOne(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes)
	c.getNode(3).isIsolated = true
	c.waitUntilDemoted()
	c.crash(2)
	c.getNode(3).isIsolated = false
	knownbug.Expect(t, c.checkServes())

	c.start(2)
	c.write(0, 1)
}

// See journal/bug-no-leader-at-a-round-trip-of-seconds.md.
func TestElectionConvergesAtARoundTripOfThreeSeconds(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes)
	c.setRoundTrip(3 * time.Second)
	c.Advance(10 * time.Second)
	knownbug.Expect(t, c.checkServes())

	c.setRoundTrip(time.Second)
	require.NoError(t, c.checkServes())
}

// See journal/bug-leaders-move-between-slow-disks.md.
func TestLeadershipStaysAmongEquallySlowDisks(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes)
	for _, node := range c.nodes {
		node.syncDelay = 10 * time.Second
	}
	getTermAfterWrites := func(seconds int) uint64 {
		for range seconds {
			if leaderID := c.findLeader(0); leaderID != 0 {
				c.call(leaderID, c.makeWrite(0, 0))
			}
			c.Advance(time.Second)
		}
		return c.getReplica(1, 0).store.term
	}
	var violation error
	if firstTerm, lastTerm := getTermAfterWrites(120), getTermAfterWrites(480); lastTerm != firstTerm {
		violation = fmt.Errorf("the term rose from %d to %d between minutes 2 and 10, without a new fault", firstTerm, lastTerm)
	}
	require.NotZero(t, c.acknowledged[0])
	knownbug.ExpectRace(t, violation)
}
