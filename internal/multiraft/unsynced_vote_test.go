package multiraft

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestGroupResumesAfterARestartOfItsLeaderBesideAHungDisk(t *testing.T) {
	for _, hangDuration := range []time.Duration{0, 5 * time.Second, 30 * time.Second} {
		for _, isIdle := range []bool{false, true} {
			t.Run(fmt.Sprintf("hang=%v,idle=%t", hangDuration, isIdle), func(t *testing.T) {
				for seed := range uint64(20) {
					c := startCluster(t, seed, Timing{}, 3, threeNodes)
					c.writeAndWaitForHeartbeats()
					if c.getNode(3).isSyncHung = true; !isIdle {
						c.write(0, 1)
					}
					c.Advance(hangDuration)
					for range 2 {
						leaderID := c.findLeader(0)
						c.killProcess(leaderID)
						c.start(leaderID)
						c.waitUntil(15*time.Second, func() bool { return c.findLeader(0) != 0 })
						c.writeAndWaitForHeartbeats()
					}
					c.crash(3)
					c.getNode(3).isSyncHung = false
					c.start(3)
					c.waitUntilConverged()
				}
			})
		}
	}
}

// Node 3 has acknowledged the write before its disk hung, so it refuses both other logs.
func TestHungVoterElectsNoLeaderWithoutItsEntries(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes)
	restore := c.copyHost(1)
	c.getNode(2).isIsolated = true
	c.write(0, 1)
	c.getNode(3).isSyncHung = true
	c.call(1, c.makeWrite(0, 0))
	c.Advance(10 * time.Millisecond)
	restore()
	c.start(1)
	c.getNode(2).isIsolated = false
	require.Error(t, c.checkServes())
}

// Only two of the three votes could be durable, and one disk of those is empty.
func TestUnsyncedVoteCountsBesideNoEmptyVoter(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes)
	c.getNode(3).isSyncHung = true
	c.write(0, 1)
	c.Advance(15 * time.Second)
	var preVotes []*wire.RaftMessage
	c.recordMessages(wire.RaftMessageType_RAFT_PRE_VOTE_RESPONSE, &preVotes)
	c.wipe(1)
	c.start(1)
	require.Error(t, c.checkServes())
	require.True(t, slices.ContainsFunc(preVotes, func(vote *wire.RaftMessage) bool { return vote.UnsyncedChallenge != 0 }))
}

func TestUnsyncedVoteCompletesNoMajority(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes)
	c.getNode(3).isSyncHung = true
	c.write(0, 1)
	c.Advance(15 * time.Second)
	c.crash(1)
	require.False(t, c.advanceUntil(time.Minute, func() bool { return c.getReplica(2, 0).leadership != nil }))
}
