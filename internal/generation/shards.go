package generation

import (
	"errors"
	"fmt"
	"slices"

	"github.com/primakv/primakv/internal/clusterstatus"
	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/settlement"
	"github.com/primakv/primakv/internal/wire"
)

// listDamagedShards returns the shards that may stay without a serving leader in the next generation, and so must not keep the others closed.
func listDamagedShards(status *wire.ClusterStatus) (shards []keyspace.GroupID) {
	for _, shard := range status.Shards {
		if shard.LeaderNodeId == 0 && slices.ContainsFunc(shard.Replicas, func(replica *wire.ReplicaStatus) bool { return replica.Damage != "" }) {
			shards = append(shards, shard.Group)
		}
	}
	return shards
}

// seal takes the oracle's floor from the first map that the metadata group commits in the generation.
func (r *Run) seal() {
	r.updateMetadata(new(wire.RecoveryUpdate), r.startSettlement)
}

func (r *Run) startSettlement() {
	r.isSealing, r.settlement = true, settlement.New(settlement.Config{
		Loop: r.config.Loop, Caller: r.config.Router, ShardCount: len(r.newestMap.Groups) - 1, Generation: r.promise.Generation, OracleFloor: r.newestMap.OracleFloor,
		AbsentShards: r.damagedShards, LossyShards: r.result.LossyShards, CommittedFloors: r.plan.CommittedFloors,
		ClusterVersion: clusterversion.GetActive(r.newestMap),
	})
	r.settlement.Seal(r.continueAfter("seal", r.audit))
	if clusterversion.GetActive(r.newestMap) >= clusterversion.Version5 { // See checkReleases.
		r.scheduleDamageCheck(r.settlement)
	}
}

// scheduleDamageCheck repeats the seal without the shards whose source finds damage while it sends a snapshot that their first commit
// needs. A seal decides nothing and is idempotent, so the run continues as if the inspection had shown that damage.
func (r *Run) scheduleDamageCheck(current *settlement.Settlement) {
	isSealing := func() bool { return r.done != nil && r.isSealing && r.settlement == current }
	r.config.Loop.After(attemptTimeout, func() {
		if !isSealing() {
			return
		}
		for _, node := range r.survivors {
			listWaitingShards := func() []keyspace.GroupID {
				return slices.DeleteFunc(current.ListPendingShards(), func(shard keyspace.GroupID) bool {
					group := r.plan.Groups[shard]
					return !group.needsSnapshot() || keyspace.GetNodeID(group.Restart.SourceReplicaId) != node.Id
				})
			}
			if len(listWaitingShards()) == 0 {
				continue
			}
			r.config.Router.CallNode(node.Address, wrapRecoveryRequest(newInspectRequest()), attemptTimeout, func(response *wire.Response) {
				replicas := response.GetAdmin().GetInspection().GetReport().GetReplicas()
				shards := slices.DeleteFunc(listWaitingShards(), func(shard keyspace.GroupID) bool {
					return !slices.ContainsFunc(replicas, func(replica *wire.ReplicaReport) bool {
						return replica.Status.Group == shard && replica.Status.Damage != ""
					})
				})
				if isSealing() && len(shards) > 0 {
					current.Cancel()
					r.damagedShards = mergeShards(r.damagedShards, shards)
					r.startSettlement()
				}
			})
		}
		r.scheduleDamageCheck(current)
	})
}

func (r *Run) audit() {
	r.isSealing = false
	r.settlement.Audit(r.config.VisitPartialTxn, func(report *wire.AuditReport, failure *wire.Error) {
		r.continueAfter("audit", func() { r.handleAudit(report) })(failure)
	})
}

// handleAudit stores the report of a loss before the settlement, which erases its evidence.
func (r *Run) handleAudit(audit *wire.AuditReport) {
	suspectShards := r.listSuspectShards(audit.StaleShards)
	r.settlement.AddLossyShards(suspectShards)
	r.result.LossyShards = mergeShards(r.result.LossyShards, suspectShards, audit.StaleShards)
	if len(r.result.LossyShards) == 0 {
		r.openAllShards()
		return
	}
	r.result.Loss = &wire.LossReport{Generation: r.promise.Generation, LastTs: audit.LastTs, PartialTxnCount: audit.PartialTxnCount, PartialTxns: audit.PartialTxns}
	for _, shard := range r.result.LossyShards {
		loss := &wire.ShardLoss{Shard: shard, IsProven: slices.Contains(audit.StaleShards, shard), LostAfterTs: audit.LostAfterTs[shard-1]}
		if !r.plan.Groups[shard].HasReadableCopy {
			loss.LostAfterTs = 0 // A damaged table may hold a commit of any age.
		}
		r.result.Loss.Shards = append(r.result.Loss.Shards, loss)
	}
	r.result.Loss.IsIncomplete = audit.IsIncomplete || mayHaveCopiedLostWrites(r.newestMap, r.result.Loss)
	if r.config.AcceptsDataLoss {
		if clusterversion.GetActive(r.newestMap) < clusterversion.Version5 {
			for _, txn := range r.result.Loss.PartialTxns {
				txn.IsAborted = false // The stored report then says that the outcome is unknown.
			}
		}
		r.updateMetadata(&wire.RecoveryUpdate{Change: &wire.RecoveryUpdate_AddLoss{AddLoss: r.result.Loss}}, r.openAllShards)
		return
	}
	if clusterversion.GetActive(r.newestMap) < clusterversion.Version5 {
		// A later run would otherwise take the same proof for a new one, and close the shards that this run reopens.
		suspectShards = mergeShards(suspectShards, subtractShards(audit.StaleShards, r.plan.ClusterMap.PendingRecovery.LossyShards))
	}
	if len(suspectShards) == 0 && len(r.plan.ClusterMap.PendingRecovery.ConfirmedShards) == 0 {
		r.openLosslessShards()
		return
	}
	// In a later run, the replicas of these shards are trusted, so only the map can keep them closed.
	r.updateMetadata(&wire.RecoveryUpdate{Change: &wire.RecoveryUpdate_AddLossyShards{AddLossyShards: &wire.ShardList{Shards: suspectShards}}}, r.openLosslessShards)
}

func (r *Run) openLosslessShards() {
	r.settle(r.result.LossyShards, func() {
		r.finishWithClosedShards(&DataLossError{Shards: r.result.LossyShards, UnreadableShards: r.plan.UnreadableShards, AreClosed: true})
	})
}

// settle reopens all shards but closed and the damaged ones. The oracle serves no application until it knows not to wait for the latter.
func (r *Run) settle(closed []keyspace.GroupID, next func()) {
	r.settlement.Settle(closed, r.continueAfter("settle", func() {
		if len(r.damagedShards) == 0 {
			next()
		} else {
			r.updateMetadata(&wire.RecoveryUpdate{Change: &wire.RecoveryUpdate_SkipShards{SkipShards: &wire.ShardList{Shards: r.damagedShards}}}, next)
		}
	}))
}

func (r *Run) openAllShards() {
	r.settle(nil, func() {
		if len(r.damagedShards) > 0 {
			r.finishWithClosedShards(fmt.Errorf("the other shards serve, but damaged tables keep %s closed; wait until `primakv status` shows a leader there", clusterstatus.NameGroups(r.damagedShards)))
			return
		}
		r.updateMetadata(&wire.RecoveryUpdate{Change: &wire.RecoveryUpdate_Finish{Finish: true}}, r.verifyCopies)
	})
}

// continueAfter is continueWith for a step of the settlement.
func (r *Run) continueAfter(step string, next func()) func(*wire.Error) {
	return func(failure *wire.Error) {
		if failure != nil {
			r.finish(fmt.Errorf("%s the shards: %s", step, failure.Message))
		} else {
			next()
		}
	}
}

// updateMetadata repeats update until the metadata group has committed it, and records the resulting map.
func (r *Run) updateMetadata(update *wire.RecoveryUpdate, next func()) {
	update.Generation = r.promise.Generation
	r.config.Router.Call(wrapRequest(&wire.AdminRequest{Body: &wire.AdminRequest_UpdateRecovery{UpdateRecovery: update}}), updateTimeout, func(response *wire.Response) {
		switch failure := response.Error; {
		case r.done == nil:
		case failure == nil:
			r.newestMap = response.GetAdmin().GetClusterMap()
			next()
		case failure.Code == wire.ErrorCode_UNAVAILABLE:
			r.updateMetadata(update, next)
		default:
			r.finish(errors.New(failure.Message))
		}
	})
}
