package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterstatus"
	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// tryRecoverUnconfirmed runs a recovery in which the operator confirms no node.
func (c *cluster) tryRecoverUnconfirmed(lostNumbers ...int) error {
	c.t.Helper()
	_, err := c.finishRecovery(c.startRecovery(generation.Config{}, lostNumbers...))
	return err
}

// Only the dead node 3 has the latest value. Node 2 has rebooted on a copy that has everything that node 1 knows of it.
func TestRecoverRefusesACopyThatIsNewerThanTheOtherSurvivor(t *testing.T) {
	c := startCluster(t, 3, 1, Config{})
	c.stopNode(1)
	c.writeValue("old")
	staleCopy := c.copyDisk(2)
	c.writeValue("new")
	c.stopNode(2)
	c.stopNode(3)
	c.restartNode(1)
	require.NoError(t, c.startNode(2, staleCopy))
	require.ErrorContains(t, c.tryRecoverUnconfirmed(3), "--confirm-current host0001:7400,host0002:7400")
	c.restartNode(3)
	c.waitUntilReady()
	require.Equal(t, "new", c.readValue())
}

// Node 3 is demoted, so node 1 alone is in every majority of its last configuration.
func TestRecoverCountsNoRetiredDirectory(t *testing.T) {
	c := startCluster(t, 3, 1, Config{})
	c.stopNode(3)
	c.scheduler.Advance(10 * time.Second)
	c.stopNode(1)
	c.restartNode(3)
	require.NoError(t, c.tryRecoverUnconfirmed(1))
	c.writeValue("new")
	c.restartNode(1)
	c.requireRetirement(1)
	c.stopNode(2)
	c.stopNode(3)
	c.restartNode(1)
	c.client = c.newClient()
	c.requireRefusal([]keyspace.GroupID{1}, 2, 3)
	status := clusterstatus.Assemble(c.getNode(1).ClusterMap(), []*wire.NodeReport{c.getNode(1).GetStatus().Report})
	require.Contains(t, status.Problems[0].Description, "the data directory of node 1 at host0001:7400 is retired")
	require.False(t, status.IsRecoveryUnfinished)
}

// The first recovery replaces the voters {2, 3} with {1, 2, 3}, of which the isolated node 3 learns nothing.
func TestRecoverCountsNoLogOfAnEarlierGeneration(t *testing.T) {
	c := startCluster(t, 3, 1, Config{})
	isolateNode := func(number int) {
		c.isPartitioned = func(first, second string) bool { return first == getAddress(number) && second != first }
		c.scheduler.Advance(10 * time.Second)
	}
	isolateNode(1)
	isolateNode(3)
	require.NoError(t, c.tryRecover())
	c.writeValue("new")
	c.stopNode(1)
	c.stopNode(2)
	c.requireRefusal([]keyspace.GroupID{1}, 1, 2)
}

// Node 2 runs on an old copy, which the operator wrongly confirms. Only shard 1 has a transaction with a shard that proves it.
func TestProvenLossRefutesTheConfirmationForAllShards(t *testing.T) {
	c := startCluster(t, 4, 8, Config{})
	groups := c.getNode(1).ClusterMap().Groups
	listNodes := func(shard keyspace.GroupID) []uint32 { return slices.Sorted(slices.Values(groups[shard].NodeIds)) }
	const witness, silent = 2, 6
	require.Equal(t, listNodes(1), listNodes(silent))
	require.NotEqual(t, listNodes(1), listNodes(witness))
	dead, stale, lagging := int(listNodes(1)[0]), int(listNodes(1)[1]), int(listNodes(1)[2])
	c.stopNode(lagging)
	c.scheduler.Advance(10 * time.Second)
	staleCopy, startTS, primary := c.copyDisk(stale), c.getTimestamp(), c.findKey(1)
	require.Nil(t, c.prewriteValue(1, startTS, "new", 1, witness))
	require.Nil(t, c.prewriteValue(witness, startTS, "new", 1, witness))
	commitTS := c.getTimestamp()
	finalize := &wire.FinalizeRequest{StartTs: startTS, Primary: primary, State: wire.TxnState_COMMITTED, CommitTs: commitTS}
	require.Nil(t, c.callLeader(&wire.Request{Group: 1, Body: &wire.Request_Commit{Commit: &wire.CommitRequest{StartTs: startTS, Primary: primary, CommitTs: commitTS}}}).Error)
	require.Nil(t, c.callLeader(&wire.Request{Group: witness, Body: &wire.Request_Finalize{Finalize: finalize}}).Error)
	c.stopNode(dead)
	c.stopNode(stale)
	require.NoError(t, c.startNode(stale, staleCopy))
	c.restartNode(lagging)

	for range 2 { // The second run finds all replicas trusted.
		var loss *generation.DataLossError
		require.ErrorAs(t, c.tryRecover(dead), &loss)
		require.Contains(t, loss.Shards, keyspace.GroupID(silent))
	}
	require.Contains(t, c.recoverWithLoss(dead).LossyShards, keyspace.GroupID(silent))
}
