package generation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/clusterstatus"
	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// The plan knows only the damage that something has read, and only an intact copy can repair the others. A run therefore reports
// success only after it has read one whole copy of each group that lacks a readable replica. That follows the last change of the
// cluster, so it decides only the result, and keeps no shard closed. It needs no state of an earlier run, so a run that has
// nothing to recover repeats it. See journal/bug-failed-copy-blocks-recover.md.

// fullCopyCount is the number of readable copies with which a group needs no verification.
const fullCopyCount = 3

// verification is the last step of a run. Each round reads one more copy of each group that has no result.
type verification struct {
	runID uint64
	// unreadNodeIDs holds the nodes of the readable copies that no round has requested, indexed by group.
	unreadNodeIDs [][]uint32
	// possibleCopyCounts is the number of readable copies in which no node has found damage, indexed by group.
	possibleCopyCounts []int
	// unprovenShards have no copy that is known to be intact.
	unprovenShards   []keyspace.GroupID
	pendingNodeCount int
	firstErr         error
}

// listShardsToVerify omits the groups that restart without data, and the shards without a readable copy that are reported as lossy.
func (r *Run) listShardsToVerify(plan *Plan) (shards []keyspace.GroupID) {
	for _, group := range plan.Groups {
		isReported := !group.HasReadableCopy && slices.Contains(r.result.LossyShards, group.Restart.Group)
		if len(group.ReadableNodeIDs) < fullCopyCount && !group.Restart.IsEmpty && !isReported {
			shards = append(shards, group.Restart.Group)
		}
	}
	return shards
}

// verifyEarlierRecovery ends a run that has nothing to recover. The verification of the latest recovery may have failed or never begun.
func (r *Run) verifyEarlierRecovery() {
	if r.newestMap.Generation == 0 {
		r.finish(nil)
		return
	}
	r.plannedFromMap = r.newestMap
	r.plan = r.planWithConfirmation(r.newestMap.Generation, nil)
	// No seal makes a learner catch up here, so it may depend on the source for any part of the log. A voter has caught up
	// before its promotion, and may appear to lag only because the inspections are not simultaneous.
	for index := range r.plan.Groups {
		group := &r.plan.Groups[index]
		group.ReadableNodeIDs = slices.DeleteFunc(group.ReadableNodeIDs, func(nodeID uint32) bool { return slices.Contains(group.LaggingLearnerNodeIDs, nodeID) })
	}
	r.verifyCopies()
}

func (r *Run) verifyCopies() {
	if r.takeoverCount > 0 { // No operator receives the result.
		r.finish(nil)
		return
	}
	v := &verification{runID: r.config.Loop.Rand().Uint64(), unprovenShards: r.listShardsToVerify(r.plan)}
	for _, group := range r.plan.Groups {
		nodeIDs := slices.DeleteFunc(slices.Clone(group.ReadableNodeIDs), func(nodeID uint32) bool {
			return r.config.IsDryRun || r.inspections[nodeID].Report.GetVersion().GetLatest() < clusterversion.Version5
		})
		v.unreadNodeIDs, v.possibleCopyCounts = append(v.unreadNodeIDs, nodeIDs), append(v.possibleCopyCounts, len(group.ReadableNodeIDs))
	}
	r.verification = v
	r.startVerificationRound()
}

func (r *Run) startVerificationRound() {
	v, shardsByNodeID := r.verification, map[uint32][]keyspace.GroupID{}
	for _, shard := range v.unprovenShards {
		if nodeIDs := v.unreadNodeIDs[shard]; len(nodeIDs) > 0 {
			nodeID := slices.MinFunc(nodeIDs, func(a, b uint32) int { return len(shardsByNodeID[a]) - len(shardsByNodeID[b]) })
			shardsByNodeID[nodeID] = append(shardsByNodeID[nodeID], shard)
			v.unreadNodeIDs[shard] = slices.DeleteFunc(nodeIDs, func(other uint32) bool { return other == nodeID })
		}
	}
	if v.pendingNodeCount = len(shardsByNodeID); v.pendingNodeCount == 0 {
		r.finishVerification(v.firstErr)
	}
	for _, node := range r.survivors {
		if shards := shardsByNodeID[node.Id]; len(shards) > 0 {
			r.pollVerification(node, shards, r.config.Loop.Now()+updateTimeout)
		}
	}
}

// pollVerification asks node until it has no pending shard. Each answer postpones deadline.
func (r *Run) pollVerification(node *wire.Node, shards []keyspace.GroupID, deadline time.Duration) {
	v := r.verification
	step := &wire.VerifyShardsRequest{RunId: v.runID, Shards: shards, ProcessId: r.inspections[node.Id].Report.ProcessId}
	request := &wire.RecoveryRequest{Step: &wire.RecoveryRequest_Verify{Verify: step}}
	r.config.Router.CallNode(node.Address, wrapRecoveryRequest(request), inspectionTimeout, func(response *wire.Response) {
		if r.done == nil {
			return
		}
		progress, now := response.GetAdmin().GetVerification(), r.config.Loop.Now()
		for _, shard := range shards {
			if slices.Contains(progress.GetDamagedShards(), shard) {
				v.possibleCopyCounts[shard]--
			}
		}
		v.unprovenShards = subtractShards(v.unprovenShards, progress.GetIntactShards())
		omittedShards := subtractShards(shards, slices.Concat(progress.GetPendingShards(), progress.GetIntactShards(), progress.GetDamagedShards()))
		if response.Error == nil && len(omittedShards) > 0 {
			v.firstErr = cmp.Or(v.firstErr, fmt.Errorf("node %d at %s has restarted empty, or its replica of %s has moved", node.Id, node.Address, clusterstatus.NameGroups(omittedShards)))
		}
		switch {
		case len(progress.GetPendingShards()) > 0:
			r.config.Loop.After(retryDelay, func() { r.pollVerification(node, progress.PendingShards, now+updateTimeout) })
			return
		case response.Error.GetCode() == wire.ErrorCode_UNAVAILABLE && now < deadline:
			r.config.Loop.After(retryDelay, func() { r.pollVerification(node, shards, deadline) })
			return
		case response.Error != nil:
			v.firstErr = cmp.Or(v.firstErr, fmt.Errorf("node %d at %s: %s", node.Id, node.Address, response.Error.Message))
		}
		if v.pendingNodeCount--; v.pendingNodeCount == 0 {
			r.startVerificationRound()
		}
	})
}

// finishVerification ends the run. cause is nil unless a verification is interrupted, and counts only if a group has no result.
func (r *Run) finishVerification(cause error) {
	v, failure := r.verification, new(VerificationError)
	for _, shard := range v.unprovenShards {
		if v.possibleCopyCounts[shard] == 0 {
			failure.DamagedShards = append(failure.DamagedShards, shard)
		} else {
			failure.UnverifiedShards, failure.Cause = append(failure.UnverifiedShards, shard), cause
		}
	}
	if r.result.UnverifiedShards = failure.UnverifiedShards; failure.Cause == nil && len(failure.DamagedShards) == 0 {
		r.finish(nil)
		return
	}
	r.finish(failure)
}
