package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSnapshotOfTheNextLeaderDoesNotPostponeADemotion(t *testing.T) {
	c := startCluster(t, 1, Timing{LeaderTransferDelay: 300 * time.Millisecond}, 3, threeNodes)
	c.write(0, 50)
	c.crash(3)
	crashedAt := c.Now()
	c.Advance(1500 * time.Millisecond)
	damaged := c.damage(2)
	c.setPlacement(0, 2, 1, 3)
	c.waitUntil(time.Second, func() bool { return c.findLeader(0) == 2 })
	require.NotSame(t, damaged, c.getReplica(2, 0))
	require.False(t, c.getReplica(2, 0).isDemoted(3))
	c.waitUntilDemoted()
	require.Less(t, c.Now()-crashedAt, 3500*time.Millisecond)
}
