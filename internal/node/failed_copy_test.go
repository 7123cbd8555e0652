package node

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/multiraft"
	"github.com/primakv/primakv/internal/wire"
)

// Node 1 has the only data, and node 2 cannot receive a copy. See journal/bug-failed-copy-blocks-recover.md.
func TestRecoverWaitsForNoCopyToAnEmptyNode(t *testing.T) {
	for name, dropsMessage := range map[string]func(*wire.RaftMessage) bool{
		"snapshot":  func(message *wire.RaftMessage) bool { return message.Chunk != nil },
		"log":       func(message *wire.RaftMessage) bool { return len(message.Entries) > 0 },
		"full disk": nil,
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithLaggingNode(t)
			c.restartNode(1)
			c.startEmptyNode(2)
			c.scheduler.Advance(10 * time.Second)
			freeBytes := int64(10 << 30)
			c.restartWithDisk(2, &freeBytes)
			if c.dropsRaftMessage = dropsMessage; dropsMessage == nil {
				freeBytes = 5 << 20
			}
			run := c.startRecovery(c.confirmAllNodes(generation.Config{AcceptsDataLoss: true}), 3)
			c.scheduler.Advance(10 * time.Second)
			require.True(t, run.isDone)
			result, err := c.finishRecovery(run)
			require.NoError(t, err)
			require.Equal(t, []keyspace.GroupID{1}, result.LossyShards)
			require.Len(t, result.RetiredNodes, 1)
			require.Equal(t, "old", c.readValue())
			require.Equal(t, dropsMessage != nil, c.tryWriteValue("during the copy"), "only a full disk refuses new data")

			freeBytes, c.dropsRaftMessage = 10<<30, nil
			c.scheduler.Advance(2 * time.Minute)
			require.Equal(t, result.Generation, c.getStatus().Generation)
			require.Len(t, c.getStatus().Losses, 1)
			c.writeValue("later")
			c.restartNode(1)
			c.scheduler.Advance(10 * time.Second)
			require.Equal(t, "later", c.readValue())
		})
	}
}

// damageCheckpoint corrupts the tables of shard 1 on the node number, which finds that only when it reads them.
func (c *cluster) damageCheckpoint(number int) {
	storage := c.getNode(number).engine
	for _, space := range storage.ListSpaces() {
		if state, _ := multiraft.ReadState(storage.Space(space)); state.GetGroup() == 1 {
			storage.CorruptRange(space, []byte{1}, []byte{0xff})
		}
	}
}

func (c *cluster) writeUntilLogTruncation() {
	for range 20 {
		c.writeValue(strings.Repeat("x", 100<<10))
		c.scheduler.Advance(200 * time.Millisecond)
	}
}

// Node 3 is a voter that needs a snapshot, and only that snapshot reads the damaged table.
func TestRecoverNamesTheDamageThatItsSnapshotFinds(t *testing.T) {
	c := startCluster(t, 3, 1, Config{Timing: multiraft.Timing{LogRetentionBytes: 2000}})
	c.stopNode(3)
	c.writeUntilLogTruncation()
	c.stopNode(1)
	c.restartNode(3)
	c.damageCheckpoint(2)
	_, err := c.finishRecovery(c.startRecovery(c.confirmAllNodes(generation.Config{}), 1))
	require.ErrorContains(t, err, "damaged tables keep shard 1 closed")
}

// startClusterWithUnreadDamage leaves the only intact copy on the crashed node. No read has reached the damage on the survivor.
func startClusterWithUnreadDamage(t *testing.T) (c *cluster, crashed, demoted int) {
	c = startCluster(t, 4, 1, Config{Timing: multiraft.Timing{LogRetentionBytes: 2000}})
	source, crashed, demoted := c.listShardMembers()
	c.writeUntilLogTruncation()
	c.stopNode(demoted)
	c.scheduler.Advance(10 * time.Second)
	c.stopNode(crashed)
	c.damageCheckpoint(source)
	return c, crashed, demoted
}

// requireDamageReport requires that run ends with exactly groups as damaged.
func (c *cluster) requireDamageReport(run *recoveryRun, groups ...keyspace.GroupID) {
	c.t.Helper()
	_, err := c.finishRecovery(run)
	var failure *generation.VerificationError
	require.ErrorAs(c.t, err, &failure)
	require.Equal(c.t, groups, failure.DamagedShards)
}

func TestRepeatedRecoverReportsNoSuccessBesideADamagedOnlyCopy(t *testing.T) {
	c, crashed, demoted := startClusterWithUnreadDamage(t)
	c.requireDamageReport(c.startRecovery(c.confirmAllNodes(generation.Config{}), crashed, demoted), 1)
	c.requireDamageReport(c.startRecovery(generation.Config{}, crashed, demoted), 1)

	status := c.waitForStatus(func(status *wire.ClusterStatus) bool {
		return len(status.Shards[0].NodeIds) == 2 && strings.Contains(status.Problems[0].Description, "damaged tables")
	})
	require.Contains(t, status.Problems[0].Description, "no replica is intact")
	require.Contains(t, status.Problems[0].Action, "retired")
	require.NotContains(t, fmt.Sprint(status.Problems), "empty directories")
	c.requireDamageReport(c.startRecovery(generation.Config{IsDryRun: true}), 1)
}

// No node is empty, so no snapshot reads the damaged table.
func TestRepeatedRecoverResumesAnInterruptedVerification(t *testing.T) {
	c := startCluster(t, 3, 1, Config{Timing: multiraft.Timing{LogRetentionBytes: 2000}})
	c.writeUntilLogTruncation()
	c.stopNode(2)
	c.stopNode(3)
	c.damageCheckpoint(1)
	c.dropsRequest = func(request *wire.Request) bool { return request.GetAdmin().GetRecovery().GetVerify() != nil }
	_, err := c.finishRecovery(c.startRecovery(generation.Config{AcceptsDataLoss: true}, 2, 3))
	require.ErrorAs(t, err, new(*generation.VerificationError))

	c.dropsRequest = nil
	c.requireDamageReport(c.startRecovery(generation.Config{AcceptsDataLoss: true}, 2, 3), 1)
}

func TestRecoverReportsNoSuccessBesideADamagedLogOfAnOnlyCopy(t *testing.T) {
	c := startClusterWithDeadNode(t)
	c.stopNode(2)
	c.getNode(1).log.DamageUnreadRecord()
	for range 2 {
		run := c.startRecovery(generation.Config{AcceptsDataLoss: true}, 2, 3)
		c.requireDamageReport(run, keyspace.MetadataGroup, 1)
		require.ErrorContains(t, run.err, "try a backup before you add or restart a node")
	}
	require.Equal(t, "old", c.readValue(), "a backup must remain possible")
}

func TestRecoverAcceptsAnIntactCopyBesideADamagedLog(t *testing.T) {
	for number := 1; number <= 2; number++ {
		c := startClusterWithDeadNode(t)
		c.getNode(number).log.DamageUnreadRecord()
		result, err := c.finishRecovery(c.startRecovery(generation.Config{}, 3))
		require.NoError(t, err)
		require.Empty(t, result.UnverifiedShards)
	}
}

func TestRecoverNeedsOneIntactCopyOfTwo(t *testing.T) {
	for _, damagedNumbers := range [][]int{{1}, {2}, {1, 2}} {
		t.Run(fmt.Sprint(damagedNumbers), func(t *testing.T) {
			c := startCluster(t, 3, 1, Config{Timing: multiraft.Timing{LogRetentionBytes: 2000}})
			c.writeUntilLogTruncation()
			c.stopNode(3)
			for _, number := range damagedNumbers {
				c.damageCheckpoint(number)
			}
			run := c.startRecovery(generation.Config{}, 3)
			if len(damagedNumbers) == 2 {
				c.requireDamageReport(run, 1)
				return
			}
			result, err := c.finishRecovery(run)
			require.NoError(t, err)
			require.Empty(t, result.UnverifiedShards)
		})
	}
}

func TestRecoverReportsNoSuccessBesideUnreadDamage(t *testing.T) {
	c, crashed, demoted := startClusterWithUnreadDamage(t)
	result, err := c.finishRecovery(c.startRecovery(c.confirmAllNodes(generation.Config{IsDryRun: true}), crashed, demoted))
	require.NoError(t, err)
	require.Equal(t, []keyspace.GroupID{keyspace.MetadataGroup, 1}, result.UnverifiedShards)
	_, err = c.finishRecovery(c.startRecovery(c.confirmAllNodes(generation.Config{}), crashed, demoted))
	var failure *generation.VerificationError
	require.ErrorAs(t, err, &failure)
	require.Equal(t, []keyspace.GroupID{1}, failure.DamagedShards)
	require.ErrorContains(t, err, "keep their data directories")
	require.NotContains(t, err.Error(), "unfinished")
}

func TestRecoverReportsAnOnlyCopyWhoseNodeStopsAnswering(t *testing.T) {
	c := startClusterWithDeadNode(t)
	c.stopNode(2)
	run := c.startRecovery(c.confirmAllNodes(generation.Config{AcceptsDataLoss: true}), 2, 3)
	c.dropsRequest = func(request *wire.Request) bool { return request.GetAdmin().GetRecovery().GetVerify() != nil }
	c.scheduler.Advance(10 * time.Second)
	require.False(t, run.isDone)
	require.Equal(t, "old", c.readValue(), "the shard must serve during the verification")
	c.scheduler.Advance(time.Minute)
	var failure *generation.VerificationError
	require.ErrorAs(t, run.err, &failure)
	require.Equal(t, []keyspace.GroupID{keyspace.MetadataGroup, 1}, failure.UnverifiedShards)
}

func TestRecoverReportsNoSuccessAfterARestartDuringTheVerification(t *testing.T) {
	for name, restart := range map[string]func(*cluster){
		"same store":  func(c *cluster) { c.restartNode(1) },
		"empty store": func(c *cluster) { c.startEmptyNode(1) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithDeadNode(t)
			c.stopNode(2)
			isVerifying := false
			c.dropsRequest = func(request *wire.Request) bool {
				isVerification := request.GetAdmin().GetRecovery().GetVerify() != nil
				isVerifying = isVerifying || isVerification
				return isVerification
			}
			run := c.startRecovery(generation.Config{AcceptsDataLoss: true}, 2, 3)
			c.waitUntil(time.Millisecond, func() bool { return isVerifying })
			restart(c)
			c.dropsRequest = nil
			c.scheduler.Advance(3 * time.Minute)
			var failure *generation.VerificationError
			require.ErrorAs(t, run.err, &failure)
			require.Equal(t, []keyspace.GroupID{keyspace.MetadataGroup, 1}, failure.UnverifiedShards)
			require.ErrorContains(t, failure.Cause, "restarted")
		})
	}
}

func TestRepeatedRecoverCountsNoLaggingLearnerAsACopy(t *testing.T) {
	c := startClusterWithDeadNode(t)
	c.stopNode(2)
	c.getNode(1).log.DamageUnreadRecord()
	c.requireDamageReport(c.startRecovery(generation.Config{AcceptsDataLoss: true}, 2, 3), keyspace.MetadataGroup, 1)

	c.dropsRaftMessage = func(message *wire.RaftMessage) bool { return message.Group == 1 && len(message.Entries) > 0 }
	c.startEmptyNode(4, 1)
	c.waitForStatus(func(status *wire.ClusterStatus) bool {
		return len(status.Shards[0].Replicas) == 2 && status.Shards[0].Replicas[1].LastIndex > 0
	})
	c.writeValue("new")
	c.requireDamageReport(c.startRecovery(generation.Config{}), 1)

	c.dropsRaftMessage = nil
	c.waitForStatus(func(status *wire.ClusterStatus) bool { return len(status.Shards[0].Replicas[1].VoterNodeIds) == 2 })
	result, err := c.finishRecovery(c.startRecovery(generation.Config{}))
	require.NoError(t, err)
	require.Empty(t, result.UnverifiedShards)
}
