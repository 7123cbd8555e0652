package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterstatus"
	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/multiraft"
	"github.com/primakv/primakv/internal/wire"
)

// blockCopies drops the snapshots of group.
func (c *cluster) blockCopies(group keyspace.GroupID) {
	c.dropsRaftMessage = func(message *wire.RaftMessage) bool { return message.Chunk != nil && message.Group == group }
}

// startRecoveryWithBlockedCopy leaves node 1 with the only data, and returns while the run waits for the copy of group to node 2.
func startRecoveryWithBlockedCopy(t *testing.T, group keyspace.GroupID, freeBytes *int64) (*cluster, *recoveryRun) {
	c := startClusterWithLaggingNode(t)
	c.restartNode(1)
	c.startEmptyNode(2)
	c.scheduler.Advance(10 * time.Second)
	c.restartWithDisk(2, freeBytes)
	c.blockCopies(group)
	run := c.startRecovery(c.confirmAllNodes(generation.Config{AcceptsDataLoss: true}), 3)
	c.scheduler.Advance(5 * time.Second)
	require.False(t, run.isDone)
	return c, run
}

func TestRecoverAbandonsACopyThatDoesNotEnd(t *testing.T) {
	for _, group := range []keyspace.GroupID{keyspace.MetadataGroup, 1} {
		for _, isDiskFull := range []bool{false, true} {
			freeBytes := int64(10 << 30)
			c, run := startRecoveryWithBlockedCopy(t, group, &freeBytes)
			if isDiskFull {
				freeBytes, c.dropsRaftMessage = 5<<20, nil
			}
			result, err := c.finishRecovery(run)
			require.NoError(t, err, "group %d, isDiskFull=%v", group, isDiskFull)
			require.Equal(t, []keyspace.GroupID{1}, result.LossyShards)
			require.Len(t, result.RetiredNodes, 1)
			require.Equal(t, "old", c.readValue())

			freeBytes, c.dropsRaftMessage = 10<<30, nil
			c.scheduler.Advance(2 * time.Minute)
			require.Equal(t, result.Generation, c.getStatus().Generation)
			require.Len(t, c.getStatus().Losses, 1)
			c.writeValue("later")
			c.restartNode(1)
			c.scheduler.Advance(10 * time.Second)
			require.Equal(t, "later", c.readValue())
		}
	}
}

func TestRecoverNamesADeadRecipientOfTheMetadataGroup(t *testing.T) {
	for _, group := range []keyspace.GroupID{keyspace.MetadataGroup, 1} {
		c, run := startRecoveryWithBlockedCopy(t, group, new(int64(10<<30)))
		c.stopNode(2)
		_, err := c.finishRecovery(run)
		require.ErrorContains(t, err, "start host0002:7400, or add that to --lost")
		require.Equal(t, []keyspace.GroupID{1}, c.recoverWithLoss(2, 3).LossyShards)
		require.Equal(t, "old", c.readValue())
	}
}

// startLosslessRecoveryWithBlockedCopy leaves shard 1 one of its two voters, and returns while the run waits for the copy to recipient.
func startLosslessRecoveryWithBlockedCopy(t *testing.T, config generation.Config) (c *cluster, run *recoveryRun, source, recipient int) {
	c = startCluster(t, 7, 4, Config{})
	source, second, third := c.listShardMembers()
	c.writeValue("old")
	c.stopNode(third)
	c.scheduler.Advance(10 * time.Second)
	c.stopNode(second)
	c.blockCopies(1)
	run = c.startRecovery(c.confirmAllNodes(config), second, third)
	c.scheduler.Advance(10 * time.Second)
	require.False(t, run.isDone, run.err)
	nodeIDs := c.getNode(source).ClusterMap().Groups[1].NodeIds
	return c, run, source, int(nodeIDs[slices.IndexFunc(nodeIDs, func(nodeID uint32) bool { return int(nodeID) != source })])
}

func TestDeadRecipientKeepsNoOtherShardClosed(t *testing.T) {
	c, run, _, recipient := startLosslessRecoveryWithBlockedCopy(t, generation.Config{})
	c.stopNode(recipient)
	_, err := c.finishRecovery(run)
	require.ErrorContains(t, err, "all shards serve except shard 1:")
	require.ErrorContains(t, err, "start "+getAddress(recipient))
	c.getTimestamp()
	c.waitForStatus(func(status *wire.ClusterStatus) bool {
		return !slices.ContainsFunc(status.Shards[1:], func(shard *wire.GroupStatus) bool { return !clusterstatus.IsServing(shard) })
	})

	c.dropsRaftMessage = nil
	c.restartNode(recipient)
	c.scheduler.Advance(5 * time.Minute)
	require.Equal(t, "old", c.readValue(), "a takeover must reopen the shard")
}

func TestDamageFoundDuringACopyNeedsNoAcceptedLoss(t *testing.T) {
	c, run, source, _ := startLosslessRecoveryWithBlockedCopy(t, generation.Config{})
	storage := c.getNode(source).engine
	for _, space := range storage.ListSpaces() {
		if state, _ := multiraft.ReadState(storage.Space(space)); state.GetGroup() == 1 {
			storage.CorruptRange(space, []byte{1}, []byte{0xff})
		}
	}
	storage.Scrub()
	result, err := c.finishRecovery(run)
	require.NoError(t, err)
	require.Empty(t, result.LossyShards)
	c.waitForStatus(func(status *wire.ClusterStatus) bool {
		return clusterstatus.IsServing(status.Shards[0]) && clusterstatus.GetLeader(status.Shards[0]).Damage != ""
	})
}

// The source's disk is replaced during the copy. The operator's flags predate that.
func TestFallbackAcceptsNoFurtherLoss(t *testing.T) {
	c, run, source, _ := startLosslessRecoveryWithBlockedCopy(t, generation.Config{AcceptsDataLoss: true})
	firstGeneration := c.getNode(source).ClusterMap().Generation
	c.startEmptyNode(source)
	_, err := c.finishRecovery(run)
	require.ErrorContains(t, err, "a failure since the start may have cost acknowledged writes of shard 1")
	require.Equal(t, firstGeneration, c.getStatus().Generation)
	require.Empty(t, c.getStatus().Losses)
}
