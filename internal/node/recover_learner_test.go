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

// The learners of a drain have a checkpoint from before the fences of a rolling restart, and none of the later entries.
func TestLearnerThatCatchesUpRefutesNoConfirmation(t *testing.T) {
	const nodeCount, drained = 4, 4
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
