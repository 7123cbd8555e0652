package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// The first node is the preferred leader.
func TestRestartBesideAnExhaustedDiskResumesCommits(t *testing.T) {
	for name, nodeIDs := range map[string][]uint32{"follower": {1, 2, 3}, "leader": {3, 2, 1}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, smallTiming, 3, threeNodes, nodeIDs)
			c.setFreeSpace(ampleFreeBytes, ampleFreeBytes, exhaustedFreeBytes)
			c.write(1, 500)
			c.crash(2)
			c.Advance(time.Second)
			c.start(2)
			c.write(1, 10)
			require.EqualValues(t, 1, len(c.getReplica(c.findLeader(1), 1).applied.Demoted))
			c.setFreeSpace(ampleFreeBytes, ampleFreeBytes, ampleFreeBytes)
			c.waitUntilConverged()
		})
	}
}

func TestExhaustedVoterAcceptsTheEntriesThatPromoteAnother(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes, threeNodes)
	c.crash(2)
	c.waitUntil(time.Minute, func() bool { return len(c.getReplica(1, 1).applied.Voters) == 2 && !c.getReplica(1, 1).isJoint() })
	c.setFreeSpace(ampleFreeBytes, ampleFreeBytes, exhaustedFreeBytes)
	leader := c.getReplica(1, 1)
	require.EqualValues(t, 3, leader.GetLimitingDisk().NodeID)
	c.filter = func(message *wire.RaftMessage) bool {
		return message.Probe != nil || keyspace.GetNodeID(message.From) != 2
	}
	c.start(2)
	c.Advance(500 * time.Millisecond)
	require.EqualValues(t, 3, leader.GetLimitingDisk().NodeID, "the quorum still needs its disk")
	c.write(1, 10)
	c.filter = nil
	c.waitUntil(time.Minute, func() bool { return leader.isDemoted(c.getReplica(3, 1).id) && leader.GetLimitingDisk().NodeID == 0 })
	c.write(1, 10)
}
