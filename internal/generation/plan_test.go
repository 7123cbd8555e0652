package generation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/wire"
)

// newLog describes a trusted log of shard 1 with the voters 1, 2 and 3, whose entries from index 1 have terms.
func newLog(replicaID uint64, commitIndex int, terms ...uint64) Replica {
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
	return Replica{ReplicaLog: log, IsCurrent: true}
}

func TestSourceHasEveryEntryThatASurvivorKnowsToBeCommitted(t *testing.T) {
	restart := PlanGroup([]Replica{newLog(1, 1, 1, 3), newLog(2, 2, 1, 2)}).Restart
	require.EqualValues(t, 2, restart.SourceReplicaId)
	require.Equal(t, []uint64{1, 2}, restart.Voters)
}

func TestReplicaWithOtherCommittedEntriesIsNoVoter(t *testing.T) {
	restart := PlanGroup([]Replica{newLog(1, 2, 1, 3), newLog(2, 3, 1, 2, 2)}).Restart
	require.Equal(t, []uint64{1}, restart.Voters)
}

func TestPlanKeepsTheLossyShardsOfAnUnfinishedRecovery(t *testing.T) {
	clusterMap := placement.CreateMap("test", []*wire.Node{{Address: "a:1"}, {Address: "b:1"}, {Address: "c:1"}}, 1)
	survivors := []Survivor{{NodeID: 1, ClusterMap: clusterMap, Replicas: []Replica{newLog(1, 1, 1)}}}
	first := NewPlan(clusterMap, 1, []uint32{2, 3}, survivors).ClusterMap
	require.NoError(t, placement.CheckMap(first))
	require.Equal(t, []uint32{1}, first.Groups[1].NodeIds)

	survivors[0].Replicas[0].VoterSets[0].ReplicaIds = []uint64{1}
	require.Equal(t, []uint32{1}, NewPlan(first, 2, nil, survivors).ClusterMap.PendingRecovery.LossyShards)
	first.PendingRecovery = nil
	require.Empty(t, NewPlan(first, 2, nil, survivors).ClusterMap.PendingRecovery.LossyShards)
}

func TestEachMajorityNeedsACurrentReplica(t *testing.T) {
	replicas := []Replica{newLog(1, 1, 1), newLog(2, 1, 1), newLog(3, 1, 1)}
	replicas[2].IsCurrent = false
	require.True(t, PlanGroup(replicas).IsLossless)
	replicas[1].IsCurrent = false
	require.False(t, PlanGroup(replicas).IsLossless)
	replicas[1].IsCurrent, replicas[1].HasLostState = true, true
	require.False(t, PlanGroup(replicas).IsLossless, "evidence overrides a confirmation")
}

// Replica 1 may be a restored leader, whose entries 2 and 3 differ from the acknowledged one.
func TestSourceOfALosslessPlanIsCurrent(t *testing.T) {
	replicas := []Replica{newLog(1, 1, 1, 1, 1), newLog(2, 1, 1, 1)}
	for _, replica := range replicas {
		replica.VoterSets[0].ReplicaIds = []uint64{1, 2}
	}
	replicas[0].IsCurrent = false
	plan := PlanGroup(replicas)
	require.True(t, plan.IsLossless)
	require.EqualValues(t, 2, plan.Restart.SourceReplicaId)

	replicas[0].Committed = replicas[0].Last
	plan = PlanGroup(replicas)
	require.False(t, plan.IsLossless, "replica 2 lacks a commit, so it is not current")
	require.EqualValues(t, 1, plan.Restart.SourceReplicaId)
}

func TestReadableCopyIsUndamagedAndNeedsNoSnapshot(t *testing.T) {
	source := newLog(1, 3, 1, 1, 1)
	source.IsDamaged = true
	require.False(t, PlanGroup([]Replica{source}).HasReadableCopy)
	require.True(t, PlanGroup([]Replica{source, newLog(2, 1, 1)}).HasReadableCopy)
	source.TermStarts = []*wire.LogPosition{{Term: 1, Index: 2}}
	require.False(t, PlanGroup([]Replica{source, newLog(2, 1, 1)}).HasReadableCopy)
}

func TestReplicaThatMissedAForcedElectionIsNotStale(t *testing.T) {
	for term, isStale := range map[uint64]bool{2: true, keyspace.GetFirstTerm(1): false} {
		replicas := []Replica{newLog(1, 2, 1, term), newLog(2, 1, 1)}
		replicas[0].Replicated = &wire.LogPosition{Term: term}
		require.Equal(t, !isStale, PlanGroup(replicas).IsLossless, "term %d", term)
	}
}

// Node 1 has the voters {1, 3}. Generation 1 has the nodes 1 and 2, of which the second had no data.
func TestGenerationThatASurvivorHasNotStartedNeedsNoLog(t *testing.T) {
	previous := placement.CreateMap("test", []*wire.Node{{Address: "a:1"}, {Address: "b:1"}, {Address: "c:1"}}, 1)
	previous.ClusterVersion = clusterversion.Base
	survivors := []Survivor{{NodeID: 1, ClusterMap: previous, Replicas: []Replica{newLog(1, 1, 1)}}, {NodeID: 2, ClusterMap: previous}}
	survivors[0].Replicas[0].VoterSets[0].ReplicaIds = []uint64{1, 3}
	next := NewPlan(previous, 1, []uint32{3}, survivors).ClusterMap
	require.Empty(t, next.PendingRecovery.SourceNodeIds, "a release of that version could not read them")
	survivors[1].ClusterMap = next
	require.Empty(t, NewPlan(next, 2, nil, survivors).ClusterMap.PendingRecovery.LossyShards)
	survivors[0].ClusterMap = next
	require.Equal(t, []uint32{1}, NewPlan(next, 2, nil, survivors).ClusterMap.PendingRecovery.LossyShards, "node 2 may have served, and lost its disk")
}

// Node 1 has stored the map of generation 1, and crashed before its first entries. Node 2 has no replica.
func TestGenerationThatItsSourceHasNotStartedNeedsNoOtherLog(t *testing.T) {
	previous := placement.CreateMap("test", []*wire.Node{{Address: "a:1"}, {Address: "b:1"}, {Address: "c:1"}}, 1)
	previous.ClusterVersion = clusterversion.Version5
	survivors := []Survivor{{NodeID: 1, ClusterMap: previous, Replicas: []Replica{newLog(1, 1, 1)}}, {NodeID: 2, ClusterMap: previous}}
	survivors[0].Replicas[0].VoterSets[0].ReplicaIds = []uint64{1, 3}
	next := NewPlan(previous, 1, []uint32{3}, survivors).ClusterMap
	survivors[0].ClusterMap, survivors[1].ClusterMap = next, next
	require.Empty(t, NewPlan(next, 2, nil, survivors).ClusterMap.PendingRecovery.LossyShards)
	next.PendingRecovery.SourceNodeIds[1] = 2
	require.Equal(t, []uint32{1}, NewPlan(next, 2, nil, survivors).ClusterMap.PendingRecovery.LossyShards, "the source has lost its disk")
}

// A map of data format 1 has no replication factor.
func TestLostNodesCountForTheReplicationFactor(t *testing.T) {
	clusterMap := placement.CreateMap("test", []*wire.Node{{Address: "a:1"}, {Address: "b:1"}}, 1)
	clusterMap.ReplicationFactor = 0
	require.EqualValues(t, 3, NewPlan(clusterMap, 1, []uint32{2}, []Survivor{{NodeID: 1, ClusterMap: clusterMap}}).ClusterMap.ReplicationFactor)
}

// A recovery by the previous release may have replaced the metadata group with one that is intact, but whose oracle is below the shards.
func TestEveryPlanStartsTheOracleAboveTheRecordFloors(t *testing.T) {
	const recordFloor = 9*keyspace.RecoveryTimestampSkip - 1
	clusterMap := placement.CreateMap("test", []*wire.Node{{Address: "a:1"}, {Address: "b:1"}, {Address: "c:1"}}, 1)
	for _, isMetadataLossless := range []bool{false, true} {
		var survivors []Survivor
		for nodeID := uint32(1); nodeID <= 2; nodeID++ {
			metadata, shard := newLog(uint64(nodeID), 1, 1), newLog(uint64(nodeID), 1, 1)
			metadata.Group, metadata.IsCurrent = keyspace.MetadataGroup, isMetadataLossless
			survivors = append(survivors, Survivor{NodeID: nodeID, ClusterMap: clusterMap, Replicas: []Replica{metadata, shard}})
		}
		survivors[1].Replicas[1].RecordFloor = recordFloor
		plan := NewPlan(clusterMap, 1, []uint32{3}, survivors)
		require.Equal(t, isMetadataLossless, plan.Groups[keyspace.MetadataGroup].IsLossless)
		require.Greater(t, plan.ClusterMap.OracleFloor, recordFloor+keyspace.RecoveryTimestampSkip-keyspace.MaxOracleFloorLag, "isMetadataLossless: %t", isMetadataLossless)
	}
}

func TestOnlySurvivorOfAQuorumMustBeTrusted(t *testing.T) {
	clusterMap := placement.CreateMap("test", []*wire.Node{{Address: "a:1"}, {Address: "b:1"}, {Address: "c:1"}}, 1)
	mayLeaveSecondCluster := func(areCurrent ...bool) bool {
		var survivors []Survivor
		for index, isCurrent := range areCurrent {
			replica := newLog(uint64(index+1), 1, 1)
			replica.Group, replica.IsCurrent = keyspace.MetadataGroup, isCurrent
			survivors = append(survivors, Survivor{NodeID: uint32(index + 1), ClusterMap: clusterMap, Replicas: []Replica{replica}})
		}
		return NewPlan(clusterMap, 1, nil, survivors).MayLeaveSecondCluster
	}
	require.False(t, mayLeaveSecondCluster(true, true))
	require.False(t, mayLeaveSecondCluster(true, true, false))
	require.True(t, mayLeaveSecondCluster(true, false))
	require.True(t, mayLeaveSecondCluster(false, false))
	require.True(t, mayLeaveSecondCluster(true))
}

// Node 1 has started generation 1. Node 2, the source of the child, has not.
func TestBootstrappingChildStaysLosslessAfterAnInterruptedStart(t *testing.T) {
	previous := placement.CreateMap("test", []*wire.Node{{Address: "a:1"}, {Address: "b:1"}, {Address: "c:1"}}, 1)
	previous.ClusterVersion, previous.Groups = clusterversion.Version6, append(previous.Groups, previous.Groups[1])
	previous.Splits = &wire.ClusterSplits{PendingParent: 1, IsBootstrapping: true}
	survivors := []Survivor{{NodeID: 1, ClusterMap: previous}, {NodeID: 2, ClusterMap: previous}}
	for index := range survivors {
		for group := range keyspace.GroupID(2 + index) {
			replica := newLog(uint64(index+1), 1, 1)
			replica.Group = group
			survivors[index].Replicas = append(survivors[index].Replicas, replica)
		}
	}
	next := NewPlan(previous, 1, []uint32{3}, survivors).ClusterMap
	require.Empty(t, next.PendingRecovery.LossyShards)
	survivors[0].ClusterMap = next
	require.Empty(t, NewPlan(next, 2, nil, survivors).ClusterMap.PendingRecovery.LossyShards)
	survivors[1].ClusterMap = next
	require.Contains(t, NewPlan(next, 2, nil, survivors).ClusterMap.PendingRecovery.LossyShards, keyspace.GroupID(2), "the child may have served")
}

func TestLossOfAParentBeforeItsSplitMakesTheReportIncomplete(t *testing.T) {
	clusterMap := &wire.ClusterMap{Splits: &wire.ClusterSplits{Completed: []*wire.ShardSplit{{Parent: 1, Ts: 100}}, PendingParent: 2}}
	mayHaveCopied := func(shard keyspace.GroupID, lostAfterTS keyspace.Timestamp) bool {
		return mayHaveCopiedLostWrites(clusterMap, &wire.LossReport{Shards: []*wire.ShardLoss{{Shard: shard, LostAfterTs: lostAfterTS}}})
	}
	require.True(t, mayHaveCopied(1, 99))
	require.False(t, mayHaveCopied(1, 100))
	require.True(t, mayHaveCopied(2, 200))
	require.False(t, mayHaveCopied(3, 0))
}
