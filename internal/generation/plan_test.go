package generation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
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
	restart := PlanGroup([]*wire.ReplicaLog{newLog(1, 1, 1, 3), newLog(2, 2, 1, 2)}).Restart
	require.EqualValues(t, 2, restart.SourceReplicaId)
	require.Equal(t, []uint64{1, 2}, restart.Voters)
}

func TestReplicaWithOtherCommittedEntriesIsNoVoter(t *testing.T) {
	restart := PlanGroup([]*wire.ReplicaLog{newLog(1, 2, 1, 3), newLog(2, 3, 1, 2, 2)}).Restart
	require.Equal(t, []uint64{1}, restart.Voters)
}

func TestPlanKeepsTheLossyShardsOfAnUnfinishedRecovery(t *testing.T) {
	clusterMap := placement.CreateMap("test", []*wire.Node{{Address: "a:1"}, {Address: "b:1"}, {Address: "c:1"}}, 1)
	logs := []*wire.ReplicaLog{newLog(1, 1, 1)}
	first := NewPlan(clusterMap, 1, []uint32{2, 3}, []uint32{1}, logs).ClusterMap
	require.NoError(t, placement.CheckMap(first))
	require.Equal(t, []uint32{1}, first.Groups[1].NodeIds)

	logs[0].VoterSets[0].ReplicaIds, logs[0].IsTrusted = []uint64{1}, true
	require.Equal(t, []uint32{1}, NewPlan(first, 2, nil, []uint32{1}, logs).ClusterMap.PendingRecovery.LossyShards)
	first.PendingRecovery = nil
	require.Empty(t, NewPlan(first, 2, nil, []uint32{1}, logs).ClusterMap.PendingRecovery.LossyShards)
}

func TestOnlySurvivorOfAQuorumMustBeTrusted(t *testing.T) {
	logs := []*wire.ReplicaLog{newLog(1, 1, 1), newLog(2, 1, 1), newLog(3, 1, 1)}
	require.True(t, PlanGroup(logs).IsLossless(), "each quorum has two survivors")
	require.Equal(t, []uint32{1, 2}, PlanGroup(logs[:2]).UnconfirmedNodeIDs)
	logs[0].IsTrusted = true
	require.Equal(t, []uint32{2}, PlanGroup(logs[:2]).UnconfirmedNodeIDs)
	logs[1].IsTrusted = true
	require.True(t, PlanGroup(logs[:2]).IsLossless())
	require.False(t, PlanGroup(logs[:1]).IntersectsQuorums)
}

func TestReplicaThatMissedAForcedElectionIsNotStale(t *testing.T) {
	for term, isStale := range map[uint64]bool{2: true, keyspace.GetFirstTerm(1): false} {
		logs := []*wire.ReplicaLog{newLog(1, 2, 1, term), newLog(2, 1, 1)}
		logs[0].Replicated = &wire.LogPosition{Term: term}
		require.Equal(t, !isStale, PlanGroup(logs).IntersectsQuorums, "term %d", term)
	}
}
