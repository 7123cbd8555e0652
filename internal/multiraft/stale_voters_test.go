package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/recovery"
)

func TestTwoTruncatedLogsWaitForARecovery(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes)
	c.write(0, 5)
	c.waitUntilConverged()
	c.crash(3)
	firstEnd, secondEnd := c.getNode(1).log.End(), c.getNode(2).log.End()
	c.write(0, 20)
	c.crash(1, 2)
	c.getNode(1).log.Truncate(firstEnd)
	c.getNode(2).log.Truncate(secondEnd)
	c.start(1, 2, 3)
	c.requireNoLeader()
	c.killProcess(1)
	c.killProcess(2)
	c.start(1, 2)
	c.requireNoLeader()
	require.False(t, c.recoverRunningNodes())
	c.discardValuesAfter(5)
	c.write(0, 1)
}

// Group 1 stays without a leader, so node 2 keeps the report of its log.
func TestLastingReportOfATruncatedLogBlocksNoOtherGroup(t *testing.T) {
	for _, isReboot := range []bool{false, true} {
		c := startCluster(t, 1, Timing{}, 5, threeNodes, []uint32{2, 4, 5})
		c.write(0, 5)
		c.write(1, 1)
		c.waitUntilConverged()
		c.crash(2, 4, 5)
		c.getNode(2).log.Truncate(c.getNode(2).log.End())
		c.start(2)
		c.waitUntil(time.Minute, func() bool { return c.getReplica(2, 0) != nil && c.getReplica(2, 0).recovery.IsTrusted() })
		c.Advance(time.Second)
		require.True(t, c.getNode(2).log.HasLostRecords())

		c.crash(1)
		if isReboot {
			c.crash(2)
		} else {
			c.killProcess(2)
		}
		c.wipe(3)
		c.start(1, 2, 3)
		c.write(0, 1)
	}
}

func TestReplacedSuffixLowersOnlyTheMarkerOfAnIntactLog(t *testing.T) {
	for _, isStale := range []bool{false, true} {
		c := startCluster(t, 1, Timing{}, 3, threeNodes)
		c.write(0, 5)
		c.waitUntilConverged()
		r, marker := c.getReplica(2, 0), c.getNode(2).marker
		r.recovery.Distrust(1)
		last := r.store.getLast()
		replacement := recovery.Position{Term: last.Term - 1, Index: last.Index}
		expected := replacement
		if isStale {
			expected = recovery.Position{Term: last.Term, Index: last.Index + 1}
			marker.SetDurableEntry(0, expected)
		}
		r.recordWrite(replacement)
		require.Equal(t, expected, marker.GetDurableEntry(0))
	}
}
