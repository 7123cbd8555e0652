package multiraft

import (
	"cmp"
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
)

// minLoopsToIsolateMetadata is the loop count from which no shard shares the metadata group's loop.
// Every transaction waits for the oracle, which would otherwise wait for a shard's batch.
const minLoopsToIsolateMetadata = 3

// assignLoops returns the loop index of each group of t on the node nodeID. The metadata group has
// loop 0. A leader does several times the work of a follower, so the shards are assigned round-robin
// in the order of getRole: first those that the node should lead. See journal/latency-under-load.md.
func assignLoops(t *topology, nodeID uint32, loopCount int) []int {
	var shards []keyspace.GroupID
	for shard := keyspace.MetadataGroup + 1; t.hasGroup(shard); shard++ {
		shards = append(shards, shard)
	}
	slices.SortStableFunc(shards, func(a, b keyspace.GroupID) int {
		return cmp.Compare(t.getRole(a, nodeID), t.getRole(b, nodeID))
	})
	shardLoopCount := loopCount
	if loopCount >= minLoopsToIsolateMetadata {
		shardLoopCount--
	}
	loopIndexes := make([]int, len(t.groups))
	for rank, shard := range shards {
		loopIndexes[shard] = loopCount - 1 - rank%shardLoopCount
	}
	return loopIndexes
}
