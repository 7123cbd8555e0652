package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFollowerThatCannotApplyStopsAcknowledging(t *testing.T) {
	const cachedEntryCount, writeCount = 8, 200
	c := startCluster(t, 1, Timing{EntryCacheBytes: cachedEntryCount * entryOverhead}, 3, threeNodes)
	c.write(0, 1)
	c.waitUntilConverged()
	leader, follower := c.getReplica(1, 0), c.getReplica(3, 0)
	follower.machine.(*listMachine).isBlocked = true

	c.write(0, writeCount)
	c.Advance(time.Second)
	require.Less(t, leader.getProgress(follower.id).Match, follower.applied.AppliedIndex+2*cachedEntryCount)
	require.Less(t, follower.store.lastIndex(), follower.applied.AppliedIndex+writeCount/2)

	follower.machine.(*listMachine).isBlocked = false
	c.waitUntilConverged()
	require.Equal(t, leader.store.lastIndex(), leader.getProgress(follower.id).Match)
}
