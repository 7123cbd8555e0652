package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestartedFollowerAppliesItsBacklogWithoutDelay(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes)
	c.memoryLimit = 1 << 20 // No checkpoint shortens the backlog.
	c.write(0, 3000)
	c.crash(3)
	c.start(3)
	c.Advance(2 * maxApplyDelay)
	follower := c.getReplica(3, 0)
	require.GreaterOrEqual(t, follower.store.commit, uint64(3000))
	require.GreaterOrEqual(t, follower.applied.AppliedIndex, uint64(3000))
}
