package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/proof"
	"github.com/primakv/primakv/internal/wire"
)

// Shard 2 has lost its lock. The only metadata voter that shard 1 reaches is the former leader, which is paused
// during the election and the broadcast, and then answers reports until its quorum check fails.
func TestPrimaryDoesNotCommitWithTheWatermarksOfADeposedLeader(t *testing.T) {
	var signer proof.Signer
	for phase := range 10 {
		c := startCluster(t, 9, 2, Config{ProofKey: signer.GetOrCreateKey()})
		groups := c.getNode(1).ClusterMap().Groups
		c.scheduler.Advance(5 * time.Second)
		startTS := c.getTimestamp()
		require.Nil(t, c.prewriteValue(1, startTS, "value", 1, 2))
		commitTS := c.getTimestamp()

		voterIDs := groups[keyspace.MetadataGroup].NodeIds
		deposedID := c.getNode(int(voterIDs[0])).GetStatus().Report.Replicas[0].Status.LeaderNodeId
		isMajority, isMinority := map[string]bool{}, map[string]bool{}
		for _, nodeID := range voterIDs {
			isMajority[getAddress(int(nodeID))] = nodeID != deposedID
		}
		for _, nodeID := range append(slices.Clone(groups[1].NodeIds), deposedID) {
			isMinority[getAddress(int(nodeID))] = true
		}
		c.isPartitioned = func(first, second string) bool { return isMajority[first] && isMinority[second] }
		resumeAt := c.scheduler.Now() + 4500*time.Millisecond
		c.getNode(int(deposedID)).resumeAt = resumeAt
		require.Nil(t, c.callLeader(&wire.Request{Body: &wire.Request_Fence{Fence: &wire.FenceRequest{Ts: c.getTimestamp(), IsRecovery: true}}}).Error)
		require.Less(t, c.scheduler.Now(), resumeAt, "the broadcast must end within the pause")
		c.scheduler.Advance(resumeAt - c.scheduler.Now() + time.Duration(phase)*50*time.Millisecond)

		response := c.callLeader(c.newProvenCommit(&signer, startTS, commitTS))
		require.Equal(t, wire.TxnState_ABORTED, response.GetStatus().GetState(), "phase %d", phase)
	}
}
