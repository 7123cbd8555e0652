package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// reportDelay covers a report of a shard's leader, and the next entry of the metadata leader.
const reportDelay = 2500 * time.Millisecond

// writeBesideLaggingNode returns the members of shard 1, all stopped, and copies of the last two from before the value "new",
// which the first lacks too.
func (c *cluster) writeBesideLaggingNode() (members []int, copies map[int]*process) {
	lagging, second, third := c.listShardMembers()
	c.writeValue("old")
	c.stopNode(lagging)
	c.scheduler.Advance(5 * time.Second)
	c.writeValue("old")
	c.scheduler.Advance(time.Second)
	copies = map[int]*process{second: c.copyDisk(second), third: c.copyDisk(third)}
	c.writeValue("new")
	c.scheduler.Advance(reportDelay)
	c.stopNode(second)
	c.stopNode(third)
	return []int{lagging, second, third}, copies
}

func (c *cluster) requireNoLeaderOfFirstShard() {
	c.t.Helper()
	c.scheduler.Advance(30 * time.Second)
	if c.getStatus().Shards[0].LeaderNodeId != 0 {
		c.t.Fatalf("shard 1 has resumed with the value %q, expected no leader", c.readValue())
	}
}

// Like TestTwoLostDisksDoNotResumeWithoutTheirWrites, but other nodes survive, with or without a loss of power. No node has a marker.
func TestTwoLostDisksDoNotResumeBelowAReportedCommit(t *testing.T) {
	for _, nodeCount := range []int{5, 9} {
		for copyCount := 1; copyCount <= 2; copyCount++ {
			for _, restartsOthers := range []bool{false, true} {
				t.Run(fmt.Sprintf("nodes=%d/copies=%d/restartsOthers=%t", nodeCount, copyCount, restartsOthers), func(t *testing.T) {
					c := startCluster(t, nodeCount, 4, Config{})
					members, copies := c.writeBesideLaggingNode()
					for number := 1; number <= nodeCount; number++ {
						if restartsOthers && !slices.Contains(members, number) {
							c.restartNode(number)
						}
					}
					c.restartNode(members[0])
					require.NoError(t, c.startNode(members[1], copies[members[1]]))
					if copyCount == 2 {
						require.NoError(t, c.startNode(members[2], copies[members[2]]))
					} else {
						c.startEmptyNode(members[2], members[0])
					}
					c.requireNoLeaderOfFirstShard()

					for _, number := range members {
						c.restartNode(number)
					}
					c.requireNoLeaderOfFirstShard()

					var refusal *generation.DataLossError
					_, err := c.finishRecovery(c.startRecovery(c.confirmAllNodes(generation.Config{})))
					require.ErrorAs(t, err, &refusal)
					require.Contains(t, refusal.Shards, keyspace.GroupID(1))
					require.Contains(t, c.recoverWithLoss().LossyShards, keyspace.GroupID(1))
					require.Equal(t, "old", c.readValue())

					c.waitUntilReady()
					for number := 1; number <= nodeCount; number++ {
						c.restartNode(number)
					}
					c.waitUntilReady()
					require.Equal(t, "old", c.readValue())
				})
			}
		}
	}
}

func TestShardResumesWhenADiskWithItsReportedCommitReturns(t *testing.T) {
	c := startCluster(t, 5, 4, Config{})
	members, copies := c.writeBesideLaggingNode()
	current := c.copyDisk(members[2])
	c.restartNode(members[0])
	for _, number := range members[1:] {
		require.NoError(t, c.startNode(number, copies[number]))
	}
	c.requireNoLeaderOfFirstShard()

	c.stopNode(members[2])
	require.NoError(t, c.startNode(members[2], current))
	c.waitUntilReady()
	require.Equal(t, "new", c.readValue())
}

// A recovery needs no confirmation for the replicas of a shard that has elected a leader.
func TestRestartedShardElectsALeaderWithoutTheMetadataGroup(t *testing.T) {
	const nodeCount = 9
	c := startCluster(t, nodeCount, nodeCount, Config{})
	groups := c.getNode(1).ClusterMap().Groups
	metadataIDs := groups[keyspace.MetadataGroup].NodeIds
	shard := slices.IndexFunc(groups, func(group *wire.Placement) bool {
		return len(slices.DeleteFunc(slices.Clone(metadataIDs), func(id uint32) bool { return !slices.Contains(group.NodeIds, id) })) <= 2
	})
	require.Positive(t, shard)
	for number := 1; number <= nodeCount; number++ {
		c.stopNode(number)
	}
	for _, nodeID := range groups[shard].NodeIds {
		c.restartNode(int(nodeID))
	}
	c.waitUntil(100*time.Millisecond, func() bool {
		return slices.ContainsFunc(c.getNode(int(groups[shard].NodeIds[0])).GetStatus().Report.GetReplicas(), func(replica *wire.ReplicaReport) bool {
			return int(replica.Status.Group) == shard && !replica.Status.Recovering
		})
	})
}

// The shard resumes on two old copies, in a term below that of its reported commit, while the metadata group has no leader.
func TestObsoleteReportedCommitDoesNotStopALaterRestart(t *testing.T) {
	const nodeCount = 5
	c := startCluster(t, nodeCount, 1, Config{})
	lagging, second, third := c.listShardMembers()
	c.writeValue("old")
	c.scheduler.Advance(time.Second)
	copies := map[int]*process{second: c.copyDisk(second), third: c.copyDisk(third)}
	c.stopNode(lagging)
	for range 4 {
		c.scheduler.Advance(5 * time.Second)
		c.restartNode(int(c.waitForStatus(func(status *wire.ClusterStatus) bool { return status.Shards[0].LeaderNodeId != 0 }).Shards[0].LeaderNodeId))
		c.writeValue("new")
	}
	c.scheduler.Advance(reportDelay)
	for number := 1; number <= nodeCount; number++ {
		if number != lagging {
			c.stopNode(number)
		}
	}
	c.restartNode(lagging)
	for _, number := range []int{second, third} {
		require.NoError(t, c.startNode(number, copies[number]))
	}
	c.scheduler.Advance(reportedCommitsTimeout + 5*time.Second)
	for number := 1; number <= nodeCount; number++ {
		if number != lagging && copies[number] == nil {
			c.restartNode(number)
		}
	}
	c.waitUntilReady()
	require.Equal(t, "old", c.readValue())
	c.scheduler.Advance(reportDelay)
	c.writeValue("resumed")

	for number := 1; number <= nodeCount; number++ {
		c.restartNode(number)
	}
	c.waitUntilReady()
	require.Equal(t, "resumed", c.readValue())
}

// The restarted nodes get no answer of a metadata leader, but a surviving replica of that group has applied the commit.
func TestRecoverRefusesASourceBelowACommitOfAMetadataReplica(t *testing.T) {
	const nodeCount = 5
	c := startCluster(t, nodeCount, 1, Config{})
	members, copies := c.writeBesideLaggingNode()
	otherLost := nodeCount
	for slices.Contains(members, otherLost) {
		otherLost--
	}
	c.stopNode(otherLost)
	c.scheduler.Advance(5 * time.Second)
	c.restartNode(members[0])
	require.NoError(t, c.startNode(members[2], copies[members[2]]))
	c.scheduler.Advance(reportedCommitsTimeout + 2*time.Second)

	_, err := c.finishRecovery(c.startRecovery(c.confirmAllNodes(generation.Config{}), members[1], otherLost))
	require.Equal(t, &generation.DataLossError{Shards: []keyspace.GroupID{1}}, err)
	require.Equal(t, []keyspace.GroupID{1}, c.recoverWithLoss(members[1], otherLost).LossyShards)
}

func TestRecoverAcceptsALaggingReplicaBesideACommitOfAMetadataReplica(t *testing.T) {
	const nodeCount = 5
	c := startCluster(t, nodeCount, 1, Config{})
	members, _ := c.writeBesideLaggingNode()
	otherLost := nodeCount
	for slices.Contains(members, otherLost) {
		otherLost--
	}
	c.stopNode(otherLost)
	c.restartNode(members[0])
	c.restartNode(members[2])

	require.NoError(t, c.tryRecover(members[1], otherLost))
	require.Equal(t, "new", c.readValue())
}

// All voters of the shard have just restarted, and hold their pre-votes because the metadata group has no quorum.
func TestRecoverWaitsForHeldPreVotes(t *testing.T) {
	for name, config := range map[string]generation.Config{"no flag": {}, "accepted loss": {AcceptsDataLoss: true}, "closed shards": {ClosesLossyShards: true}} {
		t.Run(name, func(t *testing.T) {
			const nodeCount = 5
			c := startCluster(t, nodeCount, 1, Config{})
			c.writeValue("value")
			var lostNumbers []int
			for number := 1; number <= nodeCount; number++ {
				c.stopNode(number)
			}
			for number := 1; number <= nodeCount; number++ {
				if slices.Contains(c.getNode(1).ClusterMap().Groups[1].NodeIds, uint32(number)) {
					c.restartNode(number)
				} else {
					lostNumbers = append(lostNumbers, number)
				}
			}
			c.scheduler.Advance(3 * time.Second)

			config.AreLostDisksDestroyed = true // They are a majority of the metadata group.
			result, err := c.finishRecovery(c.startRecoveryWithExactConfig(config, lostNumbers...))
			require.NoError(t, err)
			require.Empty(t, result.LossyShards)
			require.Equal(t, "value", c.readValue())
		})
	}
}
