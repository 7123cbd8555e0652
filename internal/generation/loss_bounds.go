package generation

import (
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/wire"
)

// This file bounds what the entries that no survivor has may have contained. See journal/accepted-loss.md.

const (
	// lostMetadataTimestampSkip covers 2 recoveries that only lost nodes know of.
	lostMetadataTimestampSkip = 2 * keyspace.RecoveryTimestampSkip
	// timestampsPerGeneration separates two recoveries that have each lost the metadata group, and do not know of each other. It
	// allows for 1.6 million timestamps of the oracle per second between them.
	timestampsPerGeneration = 1 << 22
	// generationPeriod is 62 days. It keeps the timestamps after the first such recovery below 2^53, and so numbers in JSON.
	generationPeriod = 1 << 29
	// skippedNodeIDCount covers the registrations that only lost nodes know of.
	skippedNodeIDCount = 256
)

// skipLostAllocations moves next past the timestamps and node IDs that lost entries of the metadata group may have allocated.
// elapsedGenerations is the difference between the generation of next and that of the survivors' newest map.
func skipLostAllocations(next *wire.ClusterMap, elapsedGenerations uint64) {
	next.OracleFloor += lostMetadataTimestampSkip + elapsedGenerations%generationPeriod*timestampsPerGeneration
	if next.ReplicationFactor != 1 { // Otherwise no node can have joined.
		placement.SkipNodeIDs(next, len(next.Nodes)+skippedNodeIDCount)
	}
}

// measureOracleFloorLag returns how far the oracle has provably advanced past the OracleFloor of newest, which a metadata leader of
// the previous release never raises. A record floor is at most a safe point, and so at most a position that the oracle has had.
// The result is a multiple of MaxOracleFloorLag, so that two recoveries which do not know of each other mostly skip from one floor.
func measureOracleFloorLag(newest *wire.ClusterMap, survivors []Survivor) keyspace.Timestamp {
	position := newest.OracleFloor
	for _, survivor := range survivors {
		for _, replica := range survivor.Replicas {
			position = max(position, replica.RecordFloor)
		}
	}
	return (position - newest.OracleFloor) / keyspace.MaxOracleFloorLag * keyspace.MaxOracleFloorLag
}

// listCommittedFloors returns the record floor of each shard's source. unfinished is nil, or an earlier recovery, which may have
// applied entries that no quorum had. Only the floors from before it are valid then, and 0 if it has stored none.
func listCommittedFloors(shards []GroupPlan, unfinished *wire.PendingRecovery) []keyspace.Timestamp {
	floors := make([]keyspace.Timestamp, len(shards))
	for index, shard := range shards {
		if unfinished == nil {
			floors[index] = shard.Source.RecordFloor
		} else if len(unfinished.CommittedFloors) == len(shards) {
			floors[index] = min(shard.Source.RecordFloor, unfinished.CommittedFloors[index])
		}
	}
	return floors
}

// mayHaveCopiedLostWrites reports whether a child may hold writes that its parent has lost. The copy
// of a split has no transaction records, so the audit cannot list those partly applied transactions.
// A pending split counts too: its child may have logged it, and commit it again during the seal.
func mayHaveCopiedLostWrites(clusterMap *wire.ClusterMap, report *wire.LossReport) bool {
	return slices.ContainsFunc(report.Shards, func(loss *wire.ShardLoss) bool {
		return loss.Shard == clusterMap.Splits.GetPendingParent() ||
			slices.ContainsFunc(clusterMap.Splits.GetCompleted(), func(split *wire.ShardSplit) bool {
				return split.Parent == loss.Shard && loss.LostAfterTs < split.Ts
			})
	})
}
