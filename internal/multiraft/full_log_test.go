package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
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
