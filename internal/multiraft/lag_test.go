package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

func TestFollowerThatLacksCommittedEntriesIsLagging(t *testing.T) {
	for _, timing := range []Timing{{}, smallTiming} {
		c := startCluster(t, 1, timing, 3, threeNodes)
		isLagging := func() bool { return c.getReplica(3, 0).getStatus().IsLagging }
		c.filter = func(message *wire.RaftMessage) bool {
			return message.To != 3 || len(message.Entries) == 0 && message.Chunk == nil
		}
		c.write(0, 300)
		c.Advance(2500 * time.Millisecond)
		require.True(t, isLagging())
		require.Equal(t, []uint32{3}, c.getReplica(1, 0).getStatus().LaggingNodeIds)

		c.setPlacement(0, 2, 1, 3)
		c.waitUntil(time.Minute, func() bool { return c.findLeader(0) == 2 })
		for range 30 {
			require.True(t, isLagging(), "a new leader changes nothing")
			require.Contains(t, c.getReplica(2, 0).getStatus().LaggingNodeIds, uint32(3))
			c.Advance(100 * time.Millisecond)
		}

		c.filter = nil
		c.waitUntilConverged()
		c.Advance(300 * time.Millisecond)
		require.False(t, isLagging())
		require.Empty(t, c.getReplica(2, 0).getStatus().LaggingNodeIds)
	}
}

func TestFollowerWithAShortConstantDelayIsNotLagging(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes)
	c.getNode(3).syncDelay = 400 * time.Millisecond
	c.Advance(time.Second)
	for range 200 {
		c.write(0, 1)
		c.Advance(50 * time.Millisecond)
		require.False(t, c.getReplica(3, 0).getStatus().IsLagging)
		require.Empty(t, c.getReplica(1, 0).getStatus().LaggingNodeIds)
	}
}

func TestLearnerWithoutProgressIsStalled(t *testing.T) {
	for name, setFault := range map[string]func(*testCluster){
		"isolated":  func(c *testCluster) { c.getNode(4).isIsolated = true },
		"hung disk": func(c *testCluster) { c.getNode(4).isSyncHung = true },
		"lost responses": func(c *testCluster) {
			c.filter = func(message *wire.RaftMessage) bool { return keyspace.GetNodeID(message.From) != 4 }
		},
	} {
		c := startCluster(t, 1, smallTiming, 4, threeNodes)
		c.write(0, 300)
		setFault(c)
		c.setPlacement(0, 1, 2, 4)
		c.Advance(9 * time.Second)
		require.Empty(t, c.getReplica(1, 0).getStatus().StalledNodeIds, name)
		c.Advance(2 * time.Second)
		require.Equal(t, []uint32{4}, c.getReplica(1, 0).getStatus().StalledNodeIds, name)
	}
}

func TestLearnerWithASlowSnapshotIsNotStalled(t *testing.T) {
	timing := smallTiming
	timing.SnapshotChunkBytes, timing.SnapshotBytesPerSecond = 100, 100
	c := startCluster(t, 1, timing, 4, threeNodes)
	c.write(0, 300)
	c.setPlacement(0, 1, 2, 4)
	leader := c.getReplica(1, 0)
	require.False(t, c.advanceUntil(15*time.Second, func() bool { return len(leader.getStatus().StalledNodeIds) > 0 }))
	require.Len(t, leader.applied.Learners, 1)
}

func TestLeaderKeepsAVoterThatTheQuorumNeeds(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 5, []uint32{1, 2, 3, 4, 5})
	c.crash(2, 3)
	c.Advance(time.Second)
	c.setPlacement(0, 1, 2, 3, 4)
	c.Advance(5 * time.Second)
	c.write(0, 1)
	c.start(2, 3)
	c.waitUntilConverged()
}
