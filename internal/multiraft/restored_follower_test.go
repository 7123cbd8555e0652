package multiraft

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/knownbug"
)

// restoreFollowerBesideLaggingNode commits a value on nodes 1 and 2 alone. It then crashes node 1, and restores node 2 to a
// snapshot from about lostTime ago. It returns an error if the other two elect a leader, which lacks that value.
func restoreFollowerBesideLaggingNode(t *testing.T, kind string, lostTime time.Duration) error {
	c, snapshot := startClusterWithSnapshot(t, func(c *testCluster) { c.getNode(3).isIsolated = true })
	return restoreFollower(t, c, snapshot, kind, lostTime)
}

// restoreFollower continues restoreFollowerBesideLaggingNode after the isolation of node 3.
func restoreFollower(t *testing.T, c, snapshot *testCluster, kind string, lostTime time.Duration) error {
	c.write(0, 1)
	c.crash(1, 2)
	c.Advance(lostTime)
	c.restoreProcess(2, snapshot, kind)
	c.getNode(3).isIsolated, c.filter = false, nil
	if c.advanceUntil(10*time.Second, func() bool { return c.findLeader(0) != 0 }) {
		return errors.New("the restored follower and the lagging node have elected a leader without an acknowledged write")
	}
	c.start(1)
	c.waitUntilConverged()
	require.Len(t, c.histories[0], 2)
	return nil
}

func TestFollowerThatHasLostAFractionOfASecondElectsNoLaggingLeader(t *testing.T) {
	for _, lostTime := range []time.Duration{150 * time.Millisecond, 500 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(fmt.Sprint(lostTime), func(t *testing.T) {
			require.NoError(t, restoreFollowerBesideLaggingNode(t, "clock continues", lostTime))
		})
	}
}

// blockLinkAndRestart leaves node 3 without a message from the process of node 2. restartedID is one of the two.
func blockLinkAndRestart(c *testCluster, restartedID uint32) {
	c.filter = func(message *wire.RaftMessage) bool {
		return keyspace.GetNodeID(message.From) == 1 || keyspace.GetNodeID(message.To) == 1
	}
	c.killProcess(restartedID)
	c.start(restartedID)
	c.waitUntilConverged()
}

func TestRestoredFollowerThatALaggingNodeHasNeverHeardElectsNoLeaderWithIt(t *testing.T) {
	for _, restartedID := range []uint32{2, 3} {
		for _, snapshotDelay := range []time.Duration{0, time.Second} {
			for _, lostTime := range []time.Duration{300 * time.Millisecond, time.Minute} {
				t.Run(fmt.Sprintf("restarted=%d,snapshotDelay=%v,lostTime=%v", restartedID, snapshotDelay, lostTime), func(t *testing.T) {
					c, snapshot := startClusterWithSnapshot(t, func(c *testCluster) {
						blockLinkAndRestart(c, restartedID)
						c.Advance(snapshotDelay)
						c.getNode(3).isIsolated = true
					})
					require.NoError(t, restoreFollower(t, c, snapshot, "clock continues", lostTime))
				})
			}
		}
	}
}

func TestFollowersThatHaveNeverHeardEachOtherElectALeader(t *testing.T) {
	for _, restartedID := range []uint32{2, 3} {
		c := startCluster(t, 1, Timing{}, 3, threeNodes)
		blockLinkAndRestart(c, restartedID)
		c.Advance(time.Minute)
		c.crash(1)
		c.filter = nil
		c.write(0, 1)
	}
}

// journal/bug-restored-follower-elects-a-lagging-leader.md shows that the two nodes cannot tell these runs from a crash of the leader alone.
func TestFollowerWhoseRestoreNoClockShowsElectsNoLaggingLeader(t *testing.T) {
	for kind, lostTime := range map[string]time.Duration{"clock continues": 50 * time.Millisecond, "clock jumps": time.Second} {
		t.Run(kind, func(t *testing.T) { knownbug.Expect(t, restoreFollowerBesideLaggingNode(t, kind, lostTime)) })
	}
}
