package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

// The leader loses its disk when only it and the removed node 2 know that the removal is committed,
// so nodes 3 and 4 still count four voters.
func TestGroupSurvivesALostDiskDuringARemoval(t *testing.T) {
	for name, extraEntryCount := range map[string]int{"equal logs": 0, "removed replica has the longest log": 1} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, Timing{}, 4, threeNodes)
			c.write(0, 10)
			c.setPlacement(0, 1, 3, 4)
			leader, removed := c.getReplica(1, 0), c.getReplica(2, 0)
			c.waitUntil(time.Minute, func() bool { return len(leader.applied.Voters) == 4 })
			index := leader.store.lastIndex() + 1
			c.filter = func(message *wire.RaftMessage) bool {
				return message.Commit < index && message.Term == leader.store.term
			}
			c.waitUntil(time.Second, func() bool { return !leader.isVoter(2) })
			require.Equal(t, index, leader.store.lastIndex())

			// This append was sent before the leader applied the removal.
			announcement := &wire.RaftMessage{
				Type: wire.RaftMessageType_RAFT_APPEND, From: 1, To: 2, Term: leader.store.term, Index: index, LogTerm: leader.store.term, Commit: index,
			}
			for range extraEntryCount {
				announcement.Entries = append(announcement.Entries, &wire.RaftEntry{Term: leader.store.term})
			}
			c.Advance(10 * time.Millisecond)
			c.wipe(1)
			c.getNode(2).process.host.HandleFrame(&wire.Frame{RaftMessages: []*wire.RaftMessage{announcement}}, nil)
			c.Advance(5 * time.Second)
			require.True(t, removed.hasRemoved(2))
			require.True(t, c.getReplica(3, 0).isVoter(2))

			c.filter = nil
			c.start(1)
			c.waitUntilConverged()
			require.Len(t, c.histories[0], 10)
		})
	}
}

// Node 2 misses two moves, which remove it and node 3. Node 1 then returns to the same old state.
func TestRemovedReplicaDoesNotAbstainForAnOldConfiguration(t *testing.T) {
	for name, finalNodes := range map[string][]uint32{"node has no replica": {1, 4, 5}, "node has a later incarnation": {1, 4, 3}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, Timing{}, 5, threeNodes)
			c.crash(2)
			restore := c.copyDisk(1)
			for _, nodeIDs := range [][]uint32{{1, 3, 4}, {1, 4, 5}, finalNodes} {
				c.setPlacement(0, nodeIDs...)
				c.waitUntilConverged()
			}
			c.write(0, 10)
			c.Advance(time.Second)
			c.getNode(3).engine.Flush()
			c.crash(3, 4, 5)
			restore()
			c.start(1, 2, 3)
			c.requireNoLeader()
			c.start(4, 5)
			c.waitUntilConverged()
		})
	}
}

// Nodes 1 and 4 commit entries under a configuration that node 2 holds but has not applied. Node 1
// then forgets them, so an election must wait for node 4.
func TestElectionCoversAnUnappliedConfiguration(t *testing.T) {
	for name, test := range map[string]struct {
		firstNodes []uint32
		isDue      func(leader *replica) bool // The next entry makes the voters 1, 2 and 4.
	}{
		"removal":   {threeNodes, func(leader *replica) bool { return len(leader.applied.Voters) == 4 }},
		"promotion": {[]uint32{1, 2}, func(leader *replica) bool { return len(leader.applied.Learners) == 1 }},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, Timing{}, 4, test.firstNodes)
			c.setPlacement(0, 1, 2, 4)
			leader := c.getReplica(1, 0)
			c.waitUntil(time.Minute, func() bool { return test.isDue(leader) })
			restore, index := c.copyDisk(1), leader.store.lastIndex()+1
			c.filter = func(message *wire.RaftMessage) bool {
				return message.Commit < index || keyspace.GetNodeID(message.To) == 4
			}
			c.waitUntil(time.Second, func() bool { return leader.applied.AppliedIndex == index })
			c.write(0, 10)
			c.crash(4)
			restore()
			c.filter = nil
			c.start(1)
			c.requireNoLeader()
			c.start(4)
			c.waitUntilConverged()
		})
	}
}
