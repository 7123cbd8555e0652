package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

// Once the second process of node 3 has rejoined, it and node 2 can elect another leader, of which the first process learns nothing.
func TestFormerProcessOfAVoterConfirmsNoRead(t *testing.T) {
	for _, hasRejoined := range []bool{false, true} {
		t.Run(fmt.Sprint("rejoined=", hasRejoined), func(t *testing.T) {
			c := startCluster(t, 1, Timing{}, 3, threeNodes)
			c.writeAndWaitForHeartbeats()
			first := c.startSecondProcess(3)
			if hasRejoined {
				first.isIsolated = true
				c.waitUntilConverged()
				c.Advance(10 * time.Millisecond)
				first.isIsolated = false
			}
			require.EqualValues(t, 1, c.findLeader(0))
			c.crash(2, 3)
			c.routeToProcess(first, func(uint32) bool { return true })
			read := c.call(1, &wire.Request{})
			c.Advance(time.Second)
			require.Equal(t, !hasRejoined, *read != nil && (*read).Error == nil, "the read has succeeded")
		})
	}
}

// The restarted node may be a stale copy, and the dead one may have the only other copy of a write.
func TestNothingCommitsAfterARestartBeforeADemotion(t *testing.T) {
	for seed := range uint64(30) {
		c := startCluster(t, seed, Timing{}, 3, threeNodes)
		deadID, restartedID := threeNodes[seed%3], threeNodes[(seed+1+seed/3%2)%3]
		c.write(0, 1)
		c.crash(deadID)
		c.runLoad(c.drawDelay(2 * time.Second))
		c.crashOrKillProcess(restartedID)
		c.Advance(10 * time.Millisecond) // The messages of its former process arrive.
		committedCount := len(c.histories[0])
		c.start(restartedID)
		for range 100 {
			if leaderID := c.findLeader(0); leaderID != 0 {
				c.call(leaderID, c.makeWrite(0, 0))
			}
			c.Advance(100 * time.Millisecond)
		}
		require.Len(t, c.histories[0], committedCount, "seed %d", seed)
		c.start(deadID)
		c.write(0, 1)
	}
}
