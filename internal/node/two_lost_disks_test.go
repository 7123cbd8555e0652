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
	"github.com/primakv/primakv/test/knownbug"
)

// Only nodes 2 and 3 had the latest value. Each may return empty or on a copy from before that write.
func TestTwoLostDisksDoNotResumeWithoutTheirWrites(t *testing.T) {
	for copyCount := range 3 {
		t.Run(fmt.Sprint("copies=", copyCount), func(t *testing.T) {
			c := startCluster(t, 3, 1, Config{})
			c.writeValue("old")
			c.scheduler.Advance(time.Second)
			c.stopNode(1)
			copies := map[int]*process{2: c.copyDisk(2), 3: c.copyDisk(3)}
			c.writeValue("new")
			c.stopNode(2)
			c.stopNode(3)
			c.restartNode(1)
			for number := 2; number <= 3; number++ {
				if number-1 <= copyCount {
					require.NoError(t, c.startNode(number, copies[number]))
				} else {
					c.startEmptyNode(number, 1)
				}
			}
			c.scheduler.Advance(30 * time.Second)
			var violation error
			if status := c.getStatus(); status != nil && status.Shards[0].LeaderNodeId != 0 {
				violation = fmt.Errorf("shard 1 has resumed with the value %q, expected no leader", c.readValue())
			}
			if copyCount == 0 {
				require.NoError(t, violation)
				c.requireRefusal([]keyspace.GroupID{1})
			} else {
				knownbug.Expect(t, violation)
			}
		})
	}
}

// writeAfterGrowth grows a cluster of three nodes to nodeCount while node 1 is down, writes the value "new", and stops nodes 2 and 3.
// It returns their copies from before the growth.
func (c *cluster) writeAfterGrowth(nodeCount int) (copies map[int]*process) {
	c.writeValue("old")
	c.scheduler.Advance(time.Second)
	copies = map[int]*process{2: c.copyDisk(2), 3: c.copyDisk(3)}
	c.stopNode(1)
	for number := 4; number <= nodeCount; number++ {
		c.startEmptyNode(number, 2, 3)
		c.waitUntilMember(number, "test")
	}
	c.scheduler.Advance(20 * time.Second)
	c.writeValue("new")
	c.scheduler.Advance(reportDelay)
	c.stopNode(2)
	c.stopNode(3)
	return copies
}

func (c *cluster) startOnCopies(copies map[int]*process) {
	c.restartNode(1)
	for number := 2; number <= 3; number++ {
		require.NoError(c.t, c.startNode(number, copies[number]))
	}
}

// The copies have a map of three nodes, and are a recovery quorum of the metadata group in its old configuration.
func TestTwoCopiesFromBeforeAGrowthDoNotResumeWithoutTheirWrites(t *testing.T) {
	for _, nodeCount := range []int{5, 7} {
		for _, downtime := range []time.Duration{0, 5 * time.Second} {
			t.Run(fmt.Sprintf("nodes=%d/downtime=%v", nodeCount, downtime), func(t *testing.T) {
				c := startCluster(t, 3, 1, Config{})
				copies := c.writeAfterGrowth(nodeCount)
				c.scheduler.Advance(downtime)
				c.startOnCopies(copies)
				c.requireNoLeaderOfFirstShard()

				// The replicas on the added nodes would not follow a leader of the old configuration.
				metadata := c.getStatus().Metadata
				require.Len(t, metadata.Replicas, 5)
				for _, replica := range metadata.Replicas {
					require.Equal(t, metadata.LeaderNodeId, replica.LeaderNodeId)
					require.False(t, replica.Recovering)
				}

				var refusal *generation.DataLossError
				_, err := c.finishRecovery(c.startRecovery(c.confirmAllNodes(generation.Config{})))
				require.ErrorAs(t, err, &refusal)
				require.Equal(t, []keyspace.GroupID{1}, c.recoverWithLoss().LossyShards)
				require.Equal(t, "old", c.readValue())
			})
		}
	}
}

// The directories cannot be told from those of a cluster of three nodes after a power loss.
func TestTwoCopiesFromBeforeAGrowthDoNotResumeWhileTheAddedNodesAreDown(t *testing.T) {
	c := startCluster(t, 3, 1, Config{})
	copies := c.writeAfterGrowth(5)
	c.stopNode(4)
	c.stopNode(5)
	c.startOnCopies(copies)
	c.scheduler.Advance(30 * time.Second)
	var violation error
	if status := c.getStatus(); status != nil && status.Shards[0].LeaderNodeId != 0 {
		violation = fmt.Errorf("shard 1 has resumed with the value %q, expected no leader", c.readValue())
	}
	knownbug.Expect(t, violation)
}

// startClusterWithSpareNode returns a cluster in which node 1 is down, and node 4 has joined but has no replica.
func startClusterWithSpareNode(t *testing.T, shardCount int) *cluster {
	c := startCluster(t, 3, shardCount, Config{})
	c.stopNode(1)
	c.scheduler.Advance(10 * time.Second)
	c.startEmptyNode(4, 2, 3)
	c.waitUntilMember(4, "test")
	c.scheduler.Advance(5 * time.Second)
	return c
}

// writeAfterReplacement removes node 1, writes the value "new" to each shard, and stops nodes 2 and 3.
func (c *cluster) writeAfterReplacement(shardCount keyspace.GroupID) {
	c.removeNode(1)
	c.waitUntilReady()
	for shard := keyspace.GroupID(1); shard <= shardCount; shard++ {
		request := c.newPrewriteRequest(shard, c.getTimestamp(), "new", shard)
		request.GetPrewrite().Primary = c.findKey(shard)
		require.Nil(c.t, c.callLeader(request).Error)
	}
	c.scheduler.Advance(reportDelay)
	c.stopNode(2)
	c.stopNode(3)
}

func (c *cluster) requireNewValues(shardCount keyspace.GroupID) {
	c.waitUntilReady()
	for shard := keyspace.GroupID(1); shard <= shardCount; shard++ {
		body := &wire.Request_Read{Read: &wire.ReadRequest{Ts: c.getTimestamp(), Keys: [][]byte{c.findKey(shard)}}}
		response := c.callLeader(&wire.Request{Group: shard, Body: body})
		require.Nil(c.t, response.Error)
		require.Equal(c.t, "new", string(response.GetRead().Values[0].Value), "shard %d", shard)
	}
}

// The map of the copies lists node 4, but gives it no replica yet.
func TestTwoCopiesFromBeforeAReplacementDoNotResumeWithoutTheirWrites(t *testing.T) {
	for _, downtime := range []time.Duration{0, 5 * time.Second} {
		t.Run(fmt.Sprint("downtime=", downtime), func(t *testing.T) {
			const shardCount = 16
			c := startClusterWithSpareNode(t, shardCount)
			copies := map[int]*process{2: c.copyDisk(2), 3: c.copyDisk(3)}
			c.writeAfterReplacement(shardCount)
			c.scheduler.Advance(downtime)
			for number := 2; number <= 3; number++ {
				require.NoError(t, c.startNode(number, copies[number]))
			}
			c.requireNewValues(shardCount)
		})
	}
}

// The map of the copies has all groups on nodes 2 to 4. Node 4 votes in the metadata group, but not yet in the shards.
func TestTwoCopiesFromTheLastMovesDoNotResumeWithoutTheirWrites(t *testing.T) {
	for _, downtime := range []time.Duration{0, 5 * time.Second} {
		t.Run(fmt.Sprint("downtime=", downtime), func(t *testing.T) {
			const shardCount = 2
			c := startClusterWithSpareNode(t, shardCount)
			c.dropsRaftMessage = func(message *wire.RaftMessage) bool {
				return message.Group != keyspace.MetadataGroup && keyspace.GetNodeID(message.To) == 4
			}
			c.drainNode(1)
			c.scheduler.Advance(10 * time.Second)
			for _, group := range c.getNode(2).ClusterMap().Groups {
				require.ElementsMatch(t, []uint32{2, 3, 4}, group.NodeIds)
			}
			for _, replica := range c.getNode(2).status.Load().Report.Replicas {
				require.Equal(t, replica.Status.Group == keyspace.MetadataGroup, slices.Contains(replica.Status.VoterNodeIds, 4))
			}
			copies := map[int]*process{2: c.copyDisk(2), 3: c.copyDisk(3)}
			c.dropsRaftMessage = nil
			c.writeAfterReplacement(shardCount)
			c.scheduler.Advance(downtime)

			// The metadata leader answers only after the hold for probes has ended.
			c.dropsRequest = func(request *wire.Request) bool { return request.GetAdmin().GetReport() != nil }
			for number := 2; number <= 3; number++ {
				require.NoError(t, c.startNode(number, copies[number]))
			}
			c.scheduler.Advance(3 * time.Second)
			c.dropsRequest = nil
			c.requireNewValues(shardCount)
		})
	}
}
