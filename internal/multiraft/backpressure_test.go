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

func TestRecoveringFollowerThatCannotApplyBecomesTrusted(t *testing.T) {
	c := startCluster(t, 1, Timing{EntryCacheBytes: 1}, 3, threeNodes)
	c.crash(3)
	c.write(0, 200)
	c.start(3)
	c.Advance(0)
	follower := c.getReplica(3, 0)
	follower.machine.(*listMachine).isBlocked = true
	c.waitUntil(5*time.Second, follower.recovery.isTrusted)
}

func TestHeldAcknowledgementDoesNotOutlastAnElection(t *testing.T) {
	c := startCluster(t, 1, Timing{EntryCacheBytes: 1}, 3, threeNodes)
	follower := c.getReplica(3, 0)
	follower.machine.(*listMachine).isBlocked = true
	c.write(0, 50)
	require.NotNil(t, follower.heldAcknowledgement)
	previousTerm := follower.store.term

	c.crash(1)
	c.waitUntil(5*time.Second, func() bool { return follower.store.term > previousTerm })
	follower.machine.(*listMachine).isBlocked = false
	c.write(0, 1)
	require.Nil(t, follower.heldAcknowledgement)
}
