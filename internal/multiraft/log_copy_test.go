package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUncommittedEntriesAboveTheRetentionAreCopiedOnlyOnce(t *testing.T) {
	c := startCluster(t, 1, smallTiming, 3, threeNodes, threeNodes, threeNodes)
	c.crash(2, 3)
	log := c.getNode(1).log
	start := log.End()
	c.call(1, c.makeWrite(1, uint64(2*smallTiming.LogRetentionBytes)))
	c.call(1, c.makeWrite(2, uint64(2*smallTiming.LogRetentionBytes)))
	c.Advance(0)
	appendedSize := int64(log.End() - start)
	require.Greater(t, appendedSize, 4*smallTiming.LogRetentionBytes)
	c.Advance(10 * time.Second)
	require.Less(t, int64(log.End()-start), 3*appendedSize)
	c.start(2, 3)
	c.waitUntilConverged()
}
