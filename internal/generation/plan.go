package generation

import (
	"cmp"
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

const (
	// skippedMapVersions covers the maps that only lost nodes have seen.
	skippedMapVersions = 1 << 20
	// mapVersionsPerGeneration orders the maps of two recoveries that do not know of each other.
	mapVersionsPerGeneration = 1 << 12
)

// Plan is the start of a generation.
type Plan struct {
	// ClusterMap has the generation, the lost nodes as removed, and the shards that may lose acknowledged entries.
	ClusterMap *wire.ClusterMap
	Restarts   []*wire.GroupRestart // Indexed by group.
}

// NewPlan plans generation from the newest map and from the logs of the nodes survivorIDs, of which there is at least one.
func NewPlan(newest *wire.ClusterMap, generation uint64, lostNodeIDs, survivorIDs []uint32, logs []*wire.ReplicaLog) *Plan {
	next := newest.CloneVT()
	next.Generation, next.Version = generation, max(next.Version+skippedMapVersions, generation*mapVersionsPerGeneration)
	next.OracleFloor += keyspace.RecoveryTimestampSkip
	for _, nodeID := range lostNodeIDs {
		next.Nodes[nodeID-1].State = wire.NodeState_REMOVED
	}
	logsByGroup := make([][]*wire.ReplicaLog, len(next.Groups))
	for _, log := range logs {
		logsByGroup[log.Group] = append(logsByGroup[log.Group], log)
	}
	plan, lossyShards := &Plan{ClusterMap: next}, next.PendingRecovery.GetLossyShards()
	for index, groupLogs := range logsByGroup {
		group := keyspace.GroupID(index)
		id := keyspace.MakeReplicaID(0, survivorIDs[index%len(survivorIDs)])
		restart, isLossless := &wire.GroupRestart{Group: group, SourceReplicaId: id, Voters: []uint64{id}, IsEmpty: true}, false
		if len(groupLogs) > 0 {
			restart, isLossless = PlanGroup(groupLogs)
		}
		// The metadata group holds no data of applications: it continues from the nodes' maps and the shards' records.
		if !isLossless && group != keyspace.MetadataGroup {
			lossyShards = append(lossyShards, group)
		}
		plan.Restarts = append(plan.Restarts, restart)
		next.Groups[group] = placeGroup(next.Groups[group].NodeIds, restart, survivorIDs)
	}
	slices.Sort(lossyShards)
	next.PendingRecovery = &wire.PendingRecovery{LossyShards: slices.Compact(lossyShards)}
	return plan
}

// ListRestarts returns the restarts whose source is on the node nodeID.
func (p *Plan) ListRestarts(nodeID uint32) []*wire.GroupRestart {
	return slices.DeleteFunc(slices.Clone(p.Restarts), func(restart *wire.GroupRestart) bool { return keyspace.GetNodeID(restart.SourceReplicaId) != nodeID })
}

// PlanGroup takes the surviving logs of one group, at least one. It reports whether the restart keeps every committed
// entry, provided that each disk has all that it has acknowledged unless its HasLostState or any Replicated shows otherwise.
func PlanGroup(logs []*wire.ReplicaLog) (restart *wire.GroupRestart, isLossless bool) {
	committed := slices.MaxFunc(logs, func(a, b *wire.ReplicaLog) int { return comparePositions(a.Committed, b.Committed) }).Committed
	// After the loss of a quorum, the log that ends last may be a deposed leader's, and lack an entry that another knows to be committed.
	candidates := slices.DeleteFunc(slices.Clone(logs), func(log *wire.ReplicaLog) bool { return lacksEntry(log, committed) })
	source := slices.MaxFunc(candidates, func(a, b *wire.ReplicaLog) int {
		return cmp.Or(comparePositions(a.Last, b.Last), comparePositions(a.Committed, b.Committed))
	})
	restart = &wire.GroupRestart{Group: source.Group, SourceReplicaId: source.ReplicaId}
	var intactIDs []uint64
	for _, log := range logs {
		if log == source || slices.Contains(source.Members, log.ReplicaId) && !lacksEntry(source, log.Committed) {
			restart.Voters = append(restart.Voters, log.ReplicaId)
		}
		isStale := slices.ContainsFunc(logs, func(other *wire.ReplicaLog) bool { return comparePositions(log.Last, other.Replicated) < 0 })
		if !log.HasLostState && !isStale {
			intactIDs = append(intactIDs, log.ReplicaId)
		}
	}
	return restart, !slices.ContainsFunc(source.VoterSets, func(voters *wire.VoterSet) bool {
		missing := slices.DeleteFunc(slices.Clone(voters.ReplicaIds), func(id uint64) bool { return slices.Contains(intactIDs, id) })
		return len(missing) > len(voters.ReplicaIds)/2
	})
}

// placeGroup returns at most as many nodes as previous has: the source's, those of the other voters, and then the other survivors in previous.
// They keep their order, and so the preferred leader.
func placeGroup(previous []uint32, restart *wire.GroupRestart, survivorIDs []uint32) *wire.Placement {
	var nodeIDs []uint32
	for _, nodeID := range slices.Concat([]uint32{keyspace.GetNodeID(restart.SourceReplicaId)}, keyspace.ListNodeIDs(restart.Voters), previous) {
		if len(nodeIDs) < len(previous) && slices.Contains(survivorIDs, nodeID) && !slices.Contains(nodeIDs, nodeID) {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	order := slices.Concat(previous, nodeIDs)
	slices.SortFunc(nodeIDs, func(a, b uint32) int { return slices.Index(order, a) - slices.Index(order, b) })
	return &wire.Placement{NodeIds: nodeIDs}
}

func comparePositions(a, b *wire.LogPosition) int {
	return cmp.Or(cmp.Compare(a.GetTerm(), b.GetTerm()), cmp.Compare(a.GetIndex(), b.GetIndex()))
}

// lacksEntry reports whether log ends before position, or has another entry there. Of a truncated entry, it knows only an upper bound of the term.
func lacksEntry(log *wire.ReplicaLog, position *wire.LogPosition) bool {
	for _, start := range slices.Backward(log.TermStarts) {
		if start.Index <= position.Index {
			return start.Term != position.Term || position.Index > log.Last.Index
		}
	}
	return position.Term > log.TermStarts[0].Term
}
