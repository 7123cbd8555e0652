package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

// Node 2 runs and answers while node 4 replaces node 3, but its disk never gets the entry of the new fence.
func TestMarkerOfARunningReplicaSurvivesAnotherNodesRejoin(t *testing.T) {
	for name, delayEntries := range map[string]func(*testCluster){
		"unsynced entries": func(c *testCluster) { c.getNode(2).isSyncHung = true },
		"undelivered entries": func(c *testCluster) {
			c.filter = func(message *wire.RaftMessage) bool { return message.To != 2 || len(message.Entries) == 0 }
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(10) {
				c := startCluster(t, seed, Timing{}, 4, threeNodes)
				delayEntries(c)
				c.setPlacement(0, 1, 2, 4)
				leader := c.getReplica(1, 0)
				c.waitUntil(time.Minute, func() bool { return !leader.isVoter(3) })
				c.Advance(time.Second)
				c.killProcess(2)
				c.crash(1)
				c.getNode(2).isSyncHung, c.getNode(2).isIsolated, c.filter = false, true, nil
				c.start(2)
				c.Advance(time.Second)
				c.killProcess(2)
				c.getNode(2).isIsolated = false
				c.start(2)
				c.write(0, 1)
				require.Len(t, c.histories[0], 1)
			}
		})
	}
}
