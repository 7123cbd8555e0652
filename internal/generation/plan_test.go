package generation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/wire"
)

// newLog describes a log of shard 1 with the voters 1, 2 and 3, whose entries from index 1 have terms.
func newLog(replicaID uint64, commitIndex int, terms ...uint64) *wire.ReplicaLog {
	voters := []uint64{1, 2, 3}
	log := &wire.ReplicaLog{Group: 1, ReplicaId: replicaID, Members: voters, VoterSets: []*wire.VoterSet{{ReplicaIds: voters}}}
	for offset, term := range terms {
		if log.Last = (&wire.LogPosition{Term: term, Index: uint64(offset + 1)}); offset == 0 || term != terms[offset-1] {
			log.TermStarts = append(log.TermStarts, log.Last)
		}
		if offset+1 == commitIndex {
			log.Committed = log.Last
		}
	}
	return log
}

func TestSourceHasEveryEntryThatASurvivorKnowsToBeCommitted(t *testing.T) {
	restart, _ := PlanGroup([]*wire.ReplicaLog{newLog(1, 1, 1, 3), newLog(2, 2, 1, 2)})
	require.EqualValues(t, 2, restart.SourceReplicaId)
	require.Equal(t, []uint64{1, 2}, restart.Voters)
}

func TestReplicaWithOtherCommittedEntriesIsNoVoter(t *testing.T) {
	restart, _ := PlanGroup([]*wire.ReplicaLog{newLog(1, 2, 1, 3), newLog(2, 3, 1, 2, 2)})
	require.Equal(t, []uint64{1}, restart.Voters)
}

func TestPlanKeepsTheLossyShardsOfAnUnfinishedRecovery(t *testing.T) {
	clusterMap := placement.CreateMap("test", []*wire.Node{{Address: "a:1"}, {Address: "b:1"}, {Address: "c:1"}}, 1)
	logs := []*wire.ReplicaLog{newLog(1, 1, 1)}
	first := NewPlan(clusterMap, 1, []uint32{2, 3}, []uint32{1}, logs).ClusterMap
	require.NoError(t, placement.CheckMap(first))
	require.Equal(t, []uint32{1}, first.Groups[1].NodeIds)

	logs[0].VoterSets[0].ReplicaIds = []uint64{1}
	require.Equal(t, []uint32{1}, NewPlan(first, 2, nil, []uint32{1}, logs).ClusterMap.PendingRecovery.LossyShards)
	first.PendingRecovery = nil
	require.Empty(t, NewPlan(first, 2, nil, []uint32{1}, logs).ClusterMap.PendingRecovery.LossyShards)
}
