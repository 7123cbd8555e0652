package generation

import (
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
	// MaySplit means that disks outside the plan may be a quorum of the metadata group, and so could continue the old generation.
	MaySplit bool
	// UnconfirmedNodeIDs holds those of all groups, in ascending order.
	UnconfirmedNodeIDs []uint32
}

// NewPlan plans generation from the newest map and from the logs of the nodes survivorIDs, of which there is at least one.
func NewPlan(newest *wire.ClusterMap, generation uint64, lostNodeIDs, survivorIDs []uint32, logs []*wire.ReplicaLog) *Plan {
	next := newest.CloneVT()
	next.Generation, next.Version = generation, max(next.Version+skippedMapVersions, generation*mapVersionsPerGeneration)
	next.OracleFloor += keyspace.RecoveryTimestampSkip
	if next.Splits != nil {
		next.Splits.IsBootstrapping = false // The plan restarts the child like any group.
	}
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
		groupPlan := GroupPlan{Restart: &wire.GroupRestart{Group: group, SourceReplicaId: id, Voters: []uint64{id}, IsEmpty: true}}
		if len(groupLogs) > 0 {
			groupPlan = PlanGroup(groupLogs)
		}
		// The metadata group holds no data of applications: it continues from the nodes' maps and the shards' records.
		switch {
		case group == keyspace.MetadataGroup:
			plan.MaySplit = !groupPlan.IsLossless()
		case group == keyspace.GetPendingChild(newest) && newest.Splits.IsBootstrapping && !plan.MaySplit:
			// The child has no data. A survivor would have the entry that commits the split, and so have applied the end of the bootstrap.
			groupPlan.UnconfirmedNodeIDs = nil
		case !groupPlan.IsLossless():
			lossyShards = append(lossyShards, group)
		}
		plan.Restarts, plan.UnconfirmedNodeIDs = append(plan.Restarts, groupPlan.Restart), append(plan.UnconfirmedNodeIDs, groupPlan.UnconfirmedNodeIDs...)
		next.Groups[group] = placeGroup(next.Groups[group].NodeIds, groupPlan.Restart, survivorIDs)
	}
	slices.Sort(plan.UnconfirmedNodeIDs)
	plan.UnconfirmedNodeIDs = slices.Compact(plan.UnconfirmedNodeIDs)
	slices.Sort(lossyShards)
	next.PendingRecovery = &wire.PendingRecovery{LossyShards: slices.Compact(lossyShards)}
	return plan
}

// ListRestarts returns the restarts whose source is on the node nodeID.
func (p *Plan) ListRestarts(nodeID uint32) []*wire.GroupRestart {
	return slices.DeleteFunc(slices.Clone(p.Restarts), func(restart *wire.GroupRestart) bool { return keyspace.GetNodeID(restart.SourceReplicaId) != nodeID })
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
