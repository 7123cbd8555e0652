package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

// Only node 1 has all entries. As the preferred leader, it repeats its pre-vote every 200 ms.
func TestAbstentionBecomesFinalOnASlowNetwork(t *testing.T) {
	for _, nodeIDs := range [][]uint32{threeNodes, {1, 2, 3, 4, 5}} {
		for roundTrip := 30 * time.Millisecond; roundTrip <= 270*time.Millisecond; roundTrip += 40 * time.Millisecond {
			t.Run(fmt.Sprintf("%d voters, round trip of %v", len(nodeIDs), roundTrip), func(t *testing.T) {
				c := startCluster(t, 1, Timing{}, uint32(len(nodeIDs)), nodeIDs)
				c.filter = func(message *wire.RaftMessage) bool { return message.Type != wire.RaftMessageType_RAFT_APPEND }
				c.call(1, c.makeWrite(0, 0))
				c.Advance(10 * time.Millisecond)
				c.crash(nodeIDs...)
				c.wipe(3)
				c.filter = func(message *wire.RaftMessage) bool {
					delay := roundTrip / 2
					if keyspace.GetNodeID(message.From) == 3 {
						delay -= time.Millisecond // Its answers precede the grants.
					}
					if target := c.getNode(keyspace.GetNodeID(message.To)).process; target != nil {
						c.After(delay, func() { target.host.HandleFrame(&wire.Frame{RaftMessages: []*wire.RaftMessage{message}}, nil) })
					}
					return false
				}
				c.start(nodeIDs[:min(len(nodeIDs), 4)]...)
				c.waitUntil(10*time.Second, func() bool { return c.findLeader(0) != 0 })
			})
		}
	}
}

// Each committed entry is on both voters. A group has two while a third replica is rebuilt.
func TestOneOfTwoVotersMayBeWiped(t *testing.T) {
	for wipedID := uint32(1); wipedID <= 2; wipedID++ {
		c := startCluster(t, 1, smallTiming, 2, []uint32{1, 2})
		c.write(0, 100)
		c.wipe(wipedID)
		c.start(wipedID)
		c.waitUntilConverged()
		require.Len(t, c.histories[0], 100)
		c.write(0, 1)
	}
}

// Node 1 returns to a state in which its only other voter was node 2, which has since lost its tombstone.
func TestWipedNodeDoesNotAbstainForAnOldConfigurationOfTwo(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 4, []uint32{1, 2})
	restore := c.copyDisk(1)
	for _, nodeIDs := range [][]uint32{{1, 2, 3}, {1, 3, 4}} {
		c.setPlacement(0, nodeIDs...)
		c.waitUntilConverged()
	}
	c.wipe(2)
	c.start(2)
	c.write(0, 10)
	c.crash(3, 4)
	restore()
	c.setPlacement(0, 1, 3, 2)
	c.start(1)
	c.requireNoLeader()
	c.start(3, 4)
	c.waitUntilConverged()
	require.Len(t, c.histories[0], 10)
}

// Node 2 has not applied its removal, after which node 1 has acknowledged values alone.
func TestOnlyVoterOfTheNextConfigurationCannotAbstain(t *testing.T) {
	c := shrinkToOneVoter(t)
	c.write(0, 10)
	c.wipe(1)
	c.filter = nil
	c.start(1)
	require.False(t, c.advanceUntil(10*time.Second, func() bool { return c.getReplica(2, 0).leadership != nil }))
}
