package node

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/multiraft"
	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/knownbug"
)

// Node 1 has the only data, and node 2 cannot receive a copy. See journal/bug-failed-copy-blocks-recover.md.
func TestRecoverWaitsForNoCopyToAnEmptyNode(t *testing.T) {
	for name, dropsMessage := range map[string]func(*wire.RaftMessage) bool{
		"snapshot": func(message *wire.RaftMessage) bool { return message.Chunk != nil },
		"log":      func(message *wire.RaftMessage) bool { return len(message.Entries) > 0 },
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithLaggingNode(t)
			c.restartNode(1)
			c.startEmptyNode(2)
			c.scheduler.Advance(10 * time.Second)
			c.dropsRaftMessage = dropsMessage
			run := c.startRecovery(c.confirmAllNodes(generation.Config{AcceptsDataLoss: true}), 3)
			c.scheduler.Advance(10 * time.Second)
			require.True(t, run.isDone)
			require.NoError(t, run.err)
			require.Equal(t, "old", c.readValue())
			c.writeValue("later")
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

func TestRepeatedRecoverReportsNoSuccessBesideADamagedOnlyCopy(t *testing.T) {
	c, crashed, demoted := startClusterWithUnreadDamage(t)
	_, err := c.finishRecovery(c.startRecovery(c.confirmAllNodes(generation.Config{}), crashed, demoted))
	require.ErrorAs(t, err, new(*generation.VerificationError))
	var violation error
	if _, err := c.finishRecovery(c.startRecovery(generation.Config{}, crashed, demoted)); err == nil {
		violation = errors.New("the repeated recovery has succeeded, although the only replica of shard 1 is damaged")
	}
	knownbug.Expect(t, violation)
}

func TestRecoverReportsNoSuccessBesideUnreadDamage(t *testing.T) {
	c, crashed, demoted := startClusterWithUnreadDamage(t)
	result, err := c.finishRecovery(c.startRecovery(c.confirmAllNodes(generation.Config{IsDryRun: true}), crashed, demoted))
	require.NoError(t, err)
	require.Equal(t, []keyspace.GroupID{1}, result.UnverifiedShards)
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
	require.Equal(t, []keyspace.GroupID{1}, failure.UnverifiedShards)
}
