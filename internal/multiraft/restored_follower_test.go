package multiraft

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/knownbug"
)

// restoreFollowerBesideLaggingNode commits a value on nodes 1 and 2 alone. It then crashes node 1, and restores node 2 to a
// snapshot from about lostTime ago. It returns an error if the other two elect a leader, which lacks that value.
func restoreFollowerBesideLaggingNode(t *testing.T, kind string, lostTime time.Duration) error {
	c, snapshot := startClusterWithSnapshot(t, func(c *testCluster) { c.getNode(3).isIsolated = true })
	c.write(0, 1)
	c.crash(1, 2)
	c.Advance(lostTime)
	c.restoreProcess(2, snapshot, kind)
	c.getNode(3).isIsolated = false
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

// journal/bug-restored-follower-elects-a-lagging-leader.md shows that the two nodes cannot tell these runs from a crash of the leader alone.
func TestFollowerWhoseRestoreNoClockShowsElectsNoLaggingLeader(t *testing.T) {
	for kind, lostTime := range map[string]time.Duration{"clock continues": 50 * time.Millisecond, "clock jumps": time.Second} {
		t.Run(kind, func(t *testing.T) { knownbug.Expect(t, restoreFollowerBesideLaggingNode(t, kind, lostTime)) })
	}
}
