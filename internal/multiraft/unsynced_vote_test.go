package multiraft

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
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

func TestGroupCommitsAfterARestartOfAFollowerBesideAHungDisk(t *testing.T) {
	for _, hungID := range []uint32{3, 1} { // Node 1 leads.
		for _, hangDuration := range []time.Duration{0, 5 * time.Second, 30 * time.Second} {
			for _, isIdle := range []bool{false, true} {
				t.Run(fmt.Sprintf("hung=%d,hang=%v,idle=%t", hungID, hangDuration, isIdle), func(t *testing.T) {
					for seed := range uint64(20) {
						c := startCluster(t, seed, Timing{}, 3, threeNodes)
						c.writeAndWaitForHeartbeats()
						if c.getNode(hungID).isSyncHung = true; !isIdle {
							c.write(0, 1)
						}
						c.Advance(hangDuration)
						for _, isPause := range []bool{seed%2 == 0, seed%2 != 0} {
							followerID := uint32(2)
							if c.findLeader(0) == followerID {
								followerID = 4 - hungID
							}
							if isPause {
								c.getReplica(followerID, 0).recovery.Distrust(seed)
							} else {
								c.killProcess(followerID)
								c.start(followerID)
							}
							start := c.Now()
							c.writeAndWaitForHeartbeats()
							require.Less(t, c.Now()-start, 20*time.Second, "seed %d", seed)
						}
						c.crash(hungID)
						c.getNode(hungID).isSyncHung = false
						c.start(hungID)
						c.waitUntilConverged()
					}
				})
			}
		}
	}
}

// Each sync blocks its node, but ends in time for a trusted majority, which elects a leader without the follower.
func TestFollowerRejoinsBesideAVoterWhoseSyncsExceedTheStallTimeout(t *testing.T) {
	for _, syncDelay := range []time.Duration{10500 * time.Millisecond, 11 * time.Second, 20 * time.Second} {
		c := startCluster(t, 1, Timing{}, 3, threeNodes)
		c.writeAndWaitForHeartbeats()
		c.getNode(1).syncDelay, c.getNode(2).syncDelay, c.getNode(3).syncDelay = 11*time.Second, 11*time.Second, syncDelay
		c.killProcess(2)
		c.start(2)
		c.waitUntil(5*time.Minute, func() bool { return c.getReplica(2, 0) != nil && c.getReplica(2, 0).recovery.IsTrusted() })
	}
}

// Node 1 has the longest log. Node 2 grants its pre-vote, and restarts before the vote request arrives.
func TestCandidateAbandonsALostTermBesideAHungVoter(t *testing.T) {
	for seed := range uint64(20) {
		c := startCluster(t, seed, Timing{}, 3, threeNodes)
		c.getNode(3).isSyncHung = true
		c.write(0, 1)
		c.Advance(15 * time.Second)
		c.killProcess(2)
		c.call(1, c.makeWrite(0, 0))
		c.Advance(10 * time.Millisecond)
		c.killProcess(1)
		c.filter = func(message *wire.RaftMessage) bool {
			return message.Type != wire.RaftMessageType_RAFT_VOTE || keyspace.GetNodeID(message.To) != 2
		}
		c.start(1, 2)
		c.waitUntil(5*time.Second, func() bool { return c.getReplica(1, 0) != nil && c.getReplica(1, 0).isCandidate() })
		c.Advance(10 * time.Millisecond)
		c.killProcess(2)
		c.filter = nil
		c.start(2)
		c.waitUntil(5*time.Second, func() bool { return c.findLeader(0) != 0 })
		c.write(0, 1)
	}
}
