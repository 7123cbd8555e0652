package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/wire"
)

// A recovery of all three nodes reaches only the half-rebuilt node 2. Node 1, its source, is then lost.
func TestSecondRecoveryCountsNoReplicaThatWasRebuildingAtTheFirst(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		c := interruptRebuild(t, clusterversion.Version5)
		clear(c.getNode(2).marker) // The node is on a new machine.
		firstMap := c.clusterMap
		c.clusterMap = firstMap.CloneVT()
		c.clusterMap.Generation, c.clusterMap.Version = 1, firstMap.Version+1
		c.getNode(2).process.host.Freeze()
		c.getNode(2).process.host.StartGeneration(c.clusterMap, nil)
		c.Advance(0)
		if isRestarted {
			c.crash(2)
			c.start(2)
			c.Advance(0)
		}
		plan := generation.NewPlan(c.clusterMap, 2, nil, []generation.Survivor{
			{NodeID: 2, ClusterMap: c.clusterMap, Replicas: []generation.Replica{{ReplicaLog: c.getReplica(2, 0).describeLog(), IsCurrent: true}}},
			{NodeID: 3, ClusterMap: firstMap, Replicas: []generation.Replica{{ReplicaLog: c.getReplica(3, 0).describeLog(), IsCurrent: true}}},
		})
		require.Less(t, plan.Groups[0].Source.Last.Index, uint64(len(c.histories[0])), "no survivor has all values")
		require.False(t, plan.Groups[0].IsLossless, "isRestarted: %t", isRestarted)
	}
}

// Node 3 has not learned of its removal before a recovery, after which it is desired again.
func TestReplicaThatIsAddedAgainAfterARecoveryOutlastsDamageThatNoMemberHasFound(t *testing.T) {
	c := startWithRemovedReplica(t, 1)
	c.filter = func(message *wire.RaftMessage) bool { return !message.IsRecipientRemoved }
	c.start(3)
	require.True(t, c.recoverRunningNodes())
	c.waitUntil(time.Minute, func() bool { return c.findLeader(0) != 0 })
	c.corruptValueUnnoticed(20, 1, 2, 4)
	c.setPlacement(0, 1, 2, 3, 4)
	c.Advance(5 * time.Second)
	c.filter = nil
	for _, id := range []uint32{1, 2, 4} {
		c.getNode(id).engine.Scrub()
	}
	c.Advance(time.Second)
	require.NoError(t, c.checkServes())
	c.waitUntilConverged()
}
