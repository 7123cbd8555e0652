package metadata

import (
	"cmp"
	"slices"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// advanceOracleFloor keeps the map's OracleFloor near the oracle. A recovery that lacks the group's log adds its skip to
// that floor, so the skip must cover only MaxOracleFloorLag and the timestamps since the survivors' newest map, at any age
// of the cluster. No later timestamp is below the oracle's position, so a leader of any release may start from this floor.
func (l *leader) advanceOracleFloor() {
	if position := l.oracle.Position(); position > l.latestMap.OracleFloor+keyspace.MaxOracleFloorLag {
		l.editMap(func(next *wire.ClusterMap) { next.OracleFloor = position })
	}
}

// beginGeneration continues from the map of a recovery, which the node has stored before this term. The log may lack
// entries whose timestamps are in use, so the oracle skips past them.
func (l *leader) beginGeneration() {
	nodeMap := l.config.GetNodeMap()
	if nodeMap.GetGeneration() <= l.latestMap.Generation {
		return
	}
	loggedNodeCount := len(l.latestMap.Nodes) // The log may have registrations that no survivor had applied.
	l.setLatestMap(nodeMap)
	l.editMap(func(next *wire.ClusterMap) {
		placement.SkipNodeIDs(next, loggedNodeCount)
		next.OracleFloor = max(next.OracleFloor, l.state.OracleLimit+keyspace.RecoveryTimestampSkip)
	})
	l.config.Logger.Warn("continuing after a recovery", "generation", nodeMap.Generation, "map_version", l.latestMap.Version, "oracle_floor", l.latestMap.OracleFloor)
}

// handleGetTimestamps refuses a node of another generation. Its shard leaders then get no read lease that covers
// this generation's timestamps, even if they have a majority among lost nodes.
func (l *leader) handleGetTimestamps(call rpc.Call, request *wire.GetTimestampsRequest) {
	switch {
	case request != nil && request.NodeGeneration != nil && *request.NodeGeneration != l.latestMap.Generation:
		call.Fail(rpc.Errorf(wire.ErrorCode_UNAVAILABLE, "the node has generation %d, but the oracle has %d", *request.NodeGeneration, l.latestMap.Generation))
	case !l.isRestoreChecked() && !request.GetIgnoresRestore():
		call.Fail(newRestoreCheckError())
	default:
		l.oracle.HandleCall(call)
	}
}

// updateRecovery changes the map together with the reports, so that the caller waits for their commit.
func (l *leader) updateRecovery(update *wire.RecoveryUpdate) *wire.Error {
	if update.GetGeneration() > l.latestMap.Generation { // This leader is retired.
		return rpc.Errorf(wire.ErrorCode_UNAVAILABLE, "the metadata leader has generation %d, expected %d", l.latestMap.Generation, update.Generation)
	}
	if update.GetGeneration() < l.latestMap.Generation {
		return rpc.Errorf(wire.ErrorCode_CONFLICT, "another `primakv recover` has replaced generation %d with %d", update.GetGeneration(), l.latestMap.Generation)
	}
	isPending := l.latestMap.PendingRecovery != nil
	switch change := update.GetChange().(type) {
	case *wire.RecoveryUpdate_AddLoss:
		isStored := slices.ContainsFunc(l.latestLosses, func(report *wire.LossReport) bool { return report.Generation == update.Generation })
		if isPending && !isStored {
			l.proposeLosses(append(slices.Clone(l.latestLosses), change.AddLoss))
		}
	case *wire.RecoveryUpdate_AddLossyShards:
		shards := change.AddLossyShards.GetShards()
		if !isPending || slices.ContainsFunc(shards, func(shard keyspace.GroupID) bool {
			return shard == keyspace.MetadataGroup || int(shard) >= len(l.latestMap.Groups)
		}) {
			return rpc.Errorf(wire.ErrorCode_INVALID_REQUEST, "generation %d has no unfinished recovery of the shards %v", update.Generation, shards)
		}
		l.editMap(func(next *wire.ClusterMap) {
			next.PendingRecovery = next.PendingRecovery.CloneVT()
			next.PendingRecovery.LossyShards = slices.Compact(slices.Sorted(slices.Values(slices.Concat(next.PendingRecovery.LossyShards, shards))))
			next.PendingRecovery.ConfirmedShards = nil
		})
	case *wire.RecoveryUpdate_SkipShards:
		if l.removeFromRestoreCheck(change.SkipShards.GetShards()...); !l.isRestoreChecked() {
			return newRestoreCheckError()
		}
	case *wire.RecoveryUpdate_Finish:
		if !l.isRestoreChecked() {
			return newRestoreCheckError()
		}
		l.editMap(func(next *wire.ClusterMap) { next.PendingRecovery = nil })
	case *wire.RecoveryUpdate_Acknowledge:
		if isPending {
			return rpc.Errorf(wire.ErrorCode_CONFLICT, "the recovery is unfinished; run `primakv recover` first")
		}
		l.proposeLosses(nil)
	}
	return nil
}

func (l *leader) proposeLosses(reports []*wire.LossReport) {
	l.latestLosses, l.editProposal().Losses = reports, &wire.LossReports{Reports: reports}
	l.editMap(func(next *wire.ClusterMap) {
		if clusterversion.GetActive(next) >= clusterversion.Version5 {
			next.Losses = reports
		}
	})
}

// loadLosses merges the reports of the log with those of the map. Either may lack some after a recovery or an upgrade.
// That can bring back a report whose acknowledgement is lost, but never drops one.
func (l *leader) loadLosses() {
	stored, copies := l.state.Losses.GetReports(), l.latestMap.Losses
	merged := slices.Concat(stored, copies)
	slices.SortStableFunc(merged, func(a, b *wire.LossReport) int { return cmp.Compare(a.Generation, b.Generation) })
	l.latestLosses = slices.CompactFunc(merged, func(a, b *wire.LossReport) bool { return a.Generation == b.Generation })
	if count := len(l.latestLosses); count > len(stored) || count > len(copies) && clusterversion.GetActive(l.latestMap) >= clusterversion.Version5 {
		l.proposeLosses(l.latestLosses)
	}
}
