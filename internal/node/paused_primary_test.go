package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/proof"
)

// Shard 2 has lost its lock. A majority of shard 1 is paused during the broadcast, so its leader keeps its term,
// and gets the Commit before any report of its node has ended.
func TestPausedPrimaryDoesNotCommitBeforeItLearnsOfARecoveryFence(t *testing.T) {
	var signer proof.Signer
	for phase := range 10 {
		c := startCluster(t, 9, 2, Config{ProofKey: signer.GetOrCreateKey()})
		groups := c.getNode(1).ClusterMap().Groups
		c.scheduler.Advance(5 * time.Second)
		startTS := c.getTimestamp()
		require.Nil(t, c.prewriteValue(1, startTS, "value", 1, 2))
		commitTS := c.getTimestamp()
		c.scheduler.Advance(time.Duration(phase) * 100 * time.Millisecond)

		resumeAt := c.scheduler.Now() + 3100*time.Millisecond
		for _, nodeID := range groups[1].NodeIds {
			c.getNode(int(nodeID)).resumeAt = resumeAt
		}
		c.dropsRequest = func(request *wire.Request) bool { return request.GetFence() != nil && request.Group == 1 }
		require.Nil(t, c.callLeader(&wire.Request{Body: &wire.Request_Fence{Fence: &wire.FenceRequest{Ts: c.getTimestamp(), IsRecovery: true}}}).Error)
		require.Less(t, c.scheduler.Now(), resumeAt, "the broadcast must end within the pause")

		response := c.callLeader(c.newProvenCommit(&signer, startTS, commitTS))
		require.Equal(t, wire.TxnState_ABORTED, response.GetStatus().GetState(), "phase %d", phase)
	}
}
