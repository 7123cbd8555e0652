package generation

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/primakv/primakv/internal/clusterstatus"
	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// This file decides from the inspections which shards may lose acknowledged writes. A replica counts only with a proof that it
// has all that it has acknowledged. The absence of evidence against it is none: after a restart, an old copy of a disk can be
// identical to a current one. See journal/recover-verdict.md.

// makePlan plans generation from the latest inspections. It fails at a possible loss or second
// cluster that the Config does not allow, and at a full disk.
func (r *Run) makePlan(generation uint64) (*Plan, error) {
	if len(r.listInitializedSurvivors()) == 0 {
		return nil, fmt.Errorf("%w: no node remains", ErrInvalidLostNodes)
	}
	r.plannedFromMap, r.rolledBackNodeIDs = r.newestMap, nil
	for _, group := range r.planWithConfirmation(generation, nil).Groups {
		r.rolledBackNodeIDs = append(r.rolledBackNodeIDs, group.RolledBackNodeIDs...)
	}
	r.rolledBackNodeIDs = append(r.rolledBackNodeIDs, r.listNodesBehindReportedCommits(generation)...)
	plan := r.planWithConfirmation(generation, r.confirmedNodeIDs)
	if clusterversion.GetActive(plan.ClusterMap) >= clusterversion.Version5 {
		plan.ClusterMap.PendingRecovery.ConfirmedShards = r.listConfirmedShards(plan)
	}
	r.result.LossyShards = mergeShards(plan.ClusterMap.PendingRecovery.LossyShards, plan.UnreadableShards)
	if len(r.result.LossyShards) > 0 && !r.config.AcceptsDataLoss && !r.config.ClosesLossyShards {
		return nil, &DataLossError{Shards: r.result.LossyShards, UnreadableShards: plan.UnreadableShards, UnconfirmedNodes: r.listUnconfirmedNodes(plan)}
	}
	if plan.MayLeaveSecondCluster && !r.config.AreLostDisksDestroyed {
		return nil, &SplitBrainError{UnconfirmedNodes: r.listUnconfirmedNodes(plan)}
	}
	r.result.MayLoseAccessChanges = plan.MayLeaveSecondCluster &&
		clusterversion.GetActive(plan.ClusterMap) >= clusterversion.Version6
	r.result.Assumptions = Assumptions{
		CurrentNodes:             r.listDecisiveNodes(r.planWithConfirmation(generation, nil), plan),
		HasInheritedConfirmation: len(listInheritedShards(r.plannedFromMap)) > 0,
		AreLostDisksDestroyed:    plan.MayLeaveSecondCluster,
	}
	return plan, cmp.Or(r.checkDiskSpace(plan), r.checkReleases())
}

// listNodesBehindReportedCommits returns the confirmed nodes without which a shard is lossy, and with which it lacks a committed entry.
// One of them is an old copy. As after a proof by the audit, it is unknown which.
func (r *Run) listNodesBehindReportedCommits(generation uint64) (nodeIDs []uint32) {
	unconfirmed, confirmed := r.planWithConfirmation(generation, nil), r.planWithConfirmation(generation, r.confirmedNodeIDs)
	for _, shard := range subtractShards(unconfirmed.ClusterMap.PendingRecovery.LossyShards, confirmed.ClusterMap.PendingRecovery.LossyShards) {
		if r.lacksReportedCommit(confirmed.Groups[shard]) {
			nodeIDs = append(nodeIDs, listAddedNodeIDs(unconfirmed.Groups[shard], confirmed.Groups[shard])...)
		}
	}
	return nodeIDs
}

// listConfirmedShards returns PendingRecovery.ConfirmedShards for plan. An inherited shard stays listed if plan makes it lossy,
// because a proof of its loss still refutes the earlier confirmation.
func (r *Run) listConfirmedShards(plan *Plan) []keyspace.GroupID {
	unconfirmed := r.planWithConfirmation(plan.ClusterMap.Generation, nil)
	shards := subtractShards(unconfirmed.ClusterMap.PendingRecovery.LossyShards, plan.ClusterMap.PendingRecovery.LossyShards)
	return mergeShards(shards, listInheritedShards(r.plannedFromMap))
}

// checkReleases refuses a run that may have to record closed shards in the metadata group, which a leader of cluster version 4 cannot do.
// That happens only for a damaged shard, or if the audit refutes a confirmation and the loss is not accepted.
func (r *Run) checkReleases() error {
	if len(r.damagedShards) == 0 && (len(r.confirmedNodeIDs) == 0 || r.config.AcceptsDataLoss) {
		return nil
	}
	for _, node := range r.listInitializedSurvivors() {
		if r.inspections[node.Id].Report.GetVersion().GetLatest() < clusterversion.Version5 {
			return fmt.Errorf("%w: node %d at %s runs an earlier release, so nothing was changed; restart it with this one, and repeat the command", ErrOutdatedNode, node.Id, node.Address)
		}
	}
	return nil
}

// planWithConfirmation takes the untrusted replicas on the nodes confirmedIDs for current. A node's replicas share one
// disk, so the proof that one of them was rolled back refutes the confirmation for all.
func (r *Run) planWithConfirmation(generation uint64, confirmedIDs []uint32) *Plan {
	var survivors []Survivor
	for _, node := range r.listInitializedSurvivors() {
		isConfirmed := slices.Contains(confirmedIDs, node.Id) && !slices.Contains(r.rolledBackNodeIDs, node.Id)
		survivors = append(survivors, describeSurvivor(node.Id, r.inspections[node.Id].NodeInspection, isConfirmed))
	}
	return NewPlan(r.plannedFromMap, generation, listNodeIDs(r.result.RetiredNodes), survivors)
}

func describeSurvivor(nodeID uint32, inspection *wire.NodeInspection, isConfirmed bool) Survivor {
	reportsByGroup := map[keyspace.GroupID]*wire.ReplicaReport{}
	for _, replica := range inspection.Report.Replicas {
		reportsByGroup[replica.Status.Group] = replica
	}
	survivor := Survivor{NodeID: nodeID, ClusterMap: inspection.ClusterMap}
	isRetired := slices.ContainsFunc(inspection.Promises, IsRetirement)
	for _, log := range inspection.Logs {
		report := reportsByGroup[log.Group]
		status := report.GetStatus()
		isTrusted := status.GetReplicaId() == log.ReplicaId && !status.Recovering
		survivor.Replicas = append(survivor.Replicas, Replica{
			ReplicaLog: log, IsCurrent: (isTrusted || isConfirmed) && !isRetired, IsDamaged: status.GetDamage() != "", RecordFloor: report.GetShard().GetRecordFloor(),
		})
	}
	return survivor
}

// listUnconfirmedNodes returns the addresses of the nodes whose confirmation would improve plan.
func (r *Run) listUnconfirmedNodes(plan *Plan) []string {
	confirmed := r.planWithConfirmation(plan.ClusterMap.Generation, listNodeIDs(r.survivors))
	return r.listDecisiveNodes(plan, confirmed)
}

// listDecisiveNodes returns the addresses of the replicas that are intact only in confirmed, of the
// groups that are lossy only in unconfirmed.
func (r *Run) listDecisiveNodes(unconfirmed, confirmed *Plan) (addresses []string) {
	var nodeIDs []uint32
	for _, group := range subtractShards(unconfirmed.listLossyGroups(), confirmed.listLossyGroups()) {
		nodeIDs = append(nodeIDs, listAddedNodeIDs(unconfirmed.Groups[group], confirmed.Groups[group])...)
	}
	for _, node := range r.survivors {
		if slices.Contains(nodeIDs, node.Id) {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

// listSuspectShards takes the shards whose loss the audit has proven. That refutes the confirmations on which their plans have
// relied, so it returns the other shards that are lossless only with one of those. The nodes that an interrupted run
// has confirmed are unknown, and their replicas are trusted by now, so a proof refutes all confirmations of that run.
func (r *Run) listSuspectShards(staleShards []keyspace.GroupID) []keyspace.GroupID {
	lossyShards, unconfirmed, remainingIDs := r.plan.ClusterMap.PendingRecovery.LossyShards, r.planWithConfirmation(r.promise.Generation, nil), slices.Clone(r.confirmedNodeIDs)
	inheritedShards := listInheritedShards(r.plannedFromMap)
	if !slices.ContainsFunc(staleShards, r.refutesInheritedConfirmation) {
		inheritedShards = nil
	}
	for _, shard := range subtractShards(staleShards, lossyShards) {
		refutedIDs := listAddedNodeIDs(unconfirmed.Groups[shard], r.plan.Groups[shard])
		remainingIDs = slices.DeleteFunc(remainingIDs, func(nodeID uint32) bool { return slices.Contains(refutedIDs, nodeID) })
	}
	replannedShards := r.planWithConfirmation(r.promise.Generation, remainingIDs).ClusterMap.PendingRecovery.LossyShards
	return subtractShards(mergeShards(replannedShards, inheritedShards), mergeShards(lossyShards, staleShards))
}

// refutesInheritedConfirmation reports whether an interrupted run has found staleShard lossless. What the current plan expects
// is irrelevant, since a later failure may have made the shard lossy there.
func (r *Run) refutesInheritedConfirmation(staleShard keyspace.GroupID) bool {
	pending := r.plannedFromMap.PendingRecovery
	return !slices.Contains(pending.GetLossyShards(), staleShard) || slices.Contains(pending.GetConfirmedShards(), staleShard)
}

// listInheritedShards returns the shards that an interrupted run may have found lossless only by a confirmation.
// A run at cluster version 4 stores neither them nor SourceNodeIds, so that holds for all shards, even after a finalization.
func listInheritedShards(clusterMap *wire.ClusterMap) (shards []keyspace.GroupID) {
	if pending := clusterMap.PendingRecovery; pending == nil || len(pending.SourceNodeIds) > 0 {
		return pending.GetConfirmedShards()
	}
	for shard := keyspace.GroupID(1); int(shard) < len(clusterMap.Groups); shard++ {
		shards = append(shards, shard)
	}
	return shards
}

// buildStoredMap returns the map that the nodes store for plan. At cluster version 4, it cannot show that an earlier run, which no audit
// has judged, found one of the lossy shards lossless. A later run would expect a proof of that loss, and keep the confirmations that it
// refutes. The stored map then lists all shards as lossy, which matters only if this run leaves the recovery unfinished too.
func (r *Run) buildStoredMap(plan *Plan) *wire.ClusterMap {
	inheritedShards := listInheritedShards(r.plannedFromMap)
	addedShards := subtractShards(plan.ClusterMap.PendingRecovery.LossyShards, r.plannedFromMap.PendingRecovery.GetLossyShards())
	if clusterversion.GetActive(plan.ClusterMap) >= clusterversion.Version5 || r.hasFoundOpenShard || len(addedShards) == 0 {
		return plan.ClusterMap
	}
	stored := plan.ClusterMap.CloneVT()
	stored.PendingRecovery.LossyShards = mergeShards(stored.PendingRecovery.LossyShards, inheritedShards)
	return stored
}

// hasOpenShard reports whether a shard serves in the generation of status, which only the audit of that generation allows.
func hasOpenShard(status *wire.ClusterStatus) bool {
	return slices.ContainsFunc(status.Shards, func(shard *wire.GroupStatus) bool {
		return clusterstatus.IsServing(shard) && keyspace.GetGeneration(shard.Term) == status.Generation
	})
}

// listAddedNodeIDs returns the nodes whose replicas are intact in confirmed, but not in unconfirmed.
func listAddedNodeIDs(unconfirmed, confirmed GroupPlan) (nodeIDs []uint32) {
	for _, replica := range confirmed.Intact {
		if !slices.ContainsFunc(unconfirmed.Intact, func(other Replica) bool { return other.ReplicaId == replica.ReplicaId }) {
			nodeIDs = append(nodeIDs, keyspace.GetNodeID(replica.ReplicaId))
		}
	}
	return nodeIDs
}

// mergeShards returns the union of lists in ascending order.
func mergeShards(lists ...[]keyspace.GroupID) []keyspace.GroupID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

func subtractShards(shards, removed []keyspace.GroupID) []keyspace.GroupID {
	return slices.DeleteFunc(slices.Clone(shards), func(shard keyspace.GroupID) bool { return slices.Contains(removed, shard) })
}
