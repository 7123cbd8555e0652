package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterstatus"
	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// startStalledDrain returns 4 nodes. The learners of the drain of node drained have a checkpoint from before the fences
// of a rolling restart, and receive no later entry until dropsRaftMessage is reset.
func startStalledDrain(t *testing.T, drained uint32) *cluster {
	const nodeCount = 4
	c := startCluster(t, nodeCount, 8, Config{})
	c.writeValue("old")
	for number := 1; number <= nodeCount; number++ {
		c.restartNode(number)
		c.waitUntilReady()
		c.scheduler.Advance(time.Second)
	}
	type replicaKey struct {
		group     keyspace.GroupID
		replicaID uint64
	}
	hasSnapshot := map[replicaKey]bool{}
	c.dropsRaftMessage = func(message *wire.RaftMessage) bool {
		key := replicaKey{message.Group, message.To}
		hasSnapshot[key] = hasSnapshot[key] || message.Chunk != nil
		return hasSnapshot[key] && message.Type == wire.RaftMessageType_RAFT_APPEND
	}
	c.drainNode(drained)
	c.scheduler.Advance(5 * time.Second)
	return c
}

func TestLearnerThatCatchesUpRefutesNoConfirmation(t *testing.T) {
	const drained = 4
	c := startStalledDrain(t, drained)
	c.stopNode(drained)
	for number := 1; number < drained; number++ {
		c.restartNode(number)
	}
	c.scheduler.Advance(5 * time.Second)

	var reports []*wire.NodeReport
	for number := 1; number < drained; number++ {
		reports = append(reports, c.getNode(number).GetStatus().Report)
	}
	action := clusterstatus.Assemble(c.getNode(1).ClusterMap(), reports).Problems[0].Action
	require.Contains(t, action, "--confirm-current")
	assert.NotContains(t, action, "provably old")

	c.dropsRaftMessage = nil
	result, err := c.finishRecovery(c.startRecovery(c.confirmAllNodes(generation.Config{}), drained))
	require.NoError(t, err)
	require.Empty(t, result.LossyShards)
	require.Equal(t, "old", c.readValue())
}

// The copy was taken during the drain. Its learners have since acknowledged the fences of their own rejoins.
func TestCopyOfAnUnfinishedRebuildRefutesTheConfirmationOfItsNode(t *testing.T) {
	const drained, dead, stale, lagging = 4, 1, 2, 3
	c := startStalledDrain(t, drained)
	staleCopy := c.copyDisk(stale)
	c.dropsRaftMessage = nil
	c.scheduler.Advance(10 * time.Second)
	c.removeNode(drained)
	c.stopNode(lagging)
	c.writeValue("new")
	c.stopNode(dead)
	c.stopNode(stale)
	require.NoError(t, c.startNode(stale, staleCopy))
	c.restartNode(lagging)
	c.scheduler.Advance(5 * time.Second)

	reports := []*wire.NodeReport{c.getNode(stale).GetStatus().Report, c.getNode(lagging).GetStatus().Report}
	action := clusterstatus.Assemble(c.getNode(lagging).ClusterMap(), reports).Problems[0].Action
	assert.Contains(t, action, "the logs on "+getAddress(stale)+" are provably old")
	config := generation.Config{ClosesLossyShards: true, CurrentNodes: []string{getAddress(stale), getAddress(lagging)}}
	_, err := c.finishRecovery(c.startRecovery(config, dead))
	var refusal *generation.DataLossError
	require.ErrorAs(t, err, &refusal)
	require.Contains(t, refusal.Shards, keyspace.GroupID(1))
}
