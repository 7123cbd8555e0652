package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/health"
	"github.com/primakv/primakv/internal/wire"
)

// The wait of the other node for its commit is the only reference, so the hung node is never slow.
func TestNodeWithAHungSyncThatEachCommitNeedsIsBlocked(t *testing.T) {
	for _, hungID := range []uint32{1, 2} {
		c := startCluster(t, 1, Timing{}, 2, []uint32{1, 2})
		c.getNode(hungID).syncDelay = 30 * time.Second
		c.call(1, c.makeWrite(0, 0))
		c.waitUntil(11*time.Second, func() bool { return health.IsBlocked(c.getHealth(hungID)) })
		require.Equal(t, wire.DelayCause_DELAY_STORAGE, c.getHealth(hungID).Cause)
		require.Contains(t, c.getHealth(hungID).Detail, "a sync of its log")
		require.False(t, health.IsBlocked(c.getHealth(3-hungID)))

		c.getNode(hungID).syncDelay = 0
		c.waitUntil(time.Minute, func() bool { return !health.IsBlocked(c.getHealth(hungID)) })
		c.write(0, 1)
	}
}
