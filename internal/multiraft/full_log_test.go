package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// The voter would block in its next write, and a restart of another node would then stop the group.
func TestVoterWithoutRoomForItsLogIsDemotedBesideFullPeers(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes, threeNodes)
	c.waitUntilConverged()
	c.setFreeSpace(testReserveBytes/2, testReserveBytes/2, 2<<20)
	require.True(t, c.getReplica(1, 1).isDemoted(c.getReplica(3, 1).id))
}

// The entries raise the watermarks, which free the replica's space.
func TestExhaustedReplicaBesideFullPeersAcceptsEntriesThatFit(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes, threeNodes)
	c.setFreeSpace(testReserveBytes/2, testReserveBytes/2, 5<<20)
	c.write(1, 10)
	c.waitUntilConverged()
	require.Empty(t, c.getReplica(1, 1).applied.Demoted)
}

func TestReplicaThatIsExhaustedAtItsPromotionAcceptsEntries(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes, threeNodes)
	c.waitUntilConverged()
	c.setFreeSpace(ampleFreeBytes, ampleFreeBytes, exhaustedFreeBytes)
	leader, promoted := c.getReplica(1, 1), c.getReplica(3, 1)
	require.True(t, promoted.isLearner(promoted.id))

	// Only the peers of node 3 see its disk with space.
	c.filter = func(message *wire.RaftMessage) bool {
		if message.Probe.GetDisk() != nil && keyspace.GetNodeID(message.From) == 3 {
			message.Probe.Disk = &wire.DiskSpace{FreeBytes: ampleFreeBytes, ReserveBytes: testReserveBytes}
		}
		return true
	}
	c.waitUntil(time.Minute, func() bool { return len(leader.applied.Voters) == 3 && !leader.isJoint() })
	c.crash(2)
	c.filter = nil
	c.Advance(time.Second)
	c.start(2)
	c.write(1, 10)
}
