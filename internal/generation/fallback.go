package generation

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/primakv/primakv/internal/clusterstatus"
	"github.com/primakv/primakv/internal/keyspace"
)

// A group with an empty voter commits nothing until its copy ends, and no shard reopens until all groups have committed. No
// inspection can foresee a damaged table, a disk that fills, a slow link or a crash, so a run abandons the copies that take too long.
//
// It does so by a fallback: a second run that adds no voter. That is what a repeated command would be, with its own inspection, freeze
// and verdict, so it needs no new rule of Raft. It has fewer rights than the command: it retires no node, makes no other shard lossy,
// and confirms no node that has restarted. See journal/bug-failed-copy-blocks-recover.md.

// copyTimeout is three times the expected duration of maxCopyBytes.
const copyTimeout = 30 * time.Second

// scheduleFallback starts the fallback if the seal still waits for a group with an empty voter after copyTimeout.
func (r *Run) scheduleFallback() {
	r.config.Loop.After(copyTimeout, func() {
		pending := []keyspace.GroupID{keyspace.MetadataGroup}
		if r.settlement != nil {
			pending = r.settlement.ListPendingShards()
		}
		switch {
		case r.done == nil || !r.isSealing:
		case slices.ContainsFunc(pending, func(group keyspace.GroupID) bool { return r.plan.Groups[group].HasEmptyVoter }):
			r.startFallback()
		default:
			r.scheduleFallback()
		}
	})
}

func (r *Run) startFallback() {
	if r.isSealing = false; r.settlement != nil {
		r.settlement.Cancel()
	}
	config := r.config
	config.LostNodes, config.CurrentNodes = nil, nil
	for _, nodeID := range r.confirmedNodeIDs {
		config.CurrentNodes = append(config.CurrentNodes, strconv.Itoa(int(nodeID)))
	}
	r.fallback = &Run{config: config, done: r.handleFallbackResult, parent: r, newestMap: r.plan.ClusterMap, inspections: map[uint32]inspection{}, takeoverCount: r.takeoverCount}
	r.fallback.inspect(r.fallback.continueWith(r.fallback.checkPlan))
}

// handleFallbackResult ends r, unless the fallback has changed nothing, as beside a dead recipient. r then reopens the shards that have a leader.
func (r *Run) handleFallbackResult(result Result, err error) {
	if err == nil || r.fallback.promise != nil {
		result.IsNeeded, result.RetiredNodes = true, r.result.RetiredNodes
		r.result, r.promise = result, nil // err already says whether the recovery is unfinished.
		r.finish(err)
		return
	}
	err = fmt.Errorf("a copy to a second voter has not ended within %v, and cannot be abandoned: %w", copyTimeout, err)
	status := r.fallback.assembleStatus()
	if r.isCancelled || !clusterstatus.IsServing(status.Metadata) {
		r.finish(err)
		return
	}
	for _, shard := range status.Shards {
		if shard.LeaderNodeId == 0 {
			r.damagedShards = mergeShards(r.damagedShards, []keyspace.GroupID{shard.Group})
		}
	}
	r.fallbackErr = err
	r.seal()
}

// omitCopiedShards removes from shards those for which the parent of a fallback has planned a copy. Their sources were undamaged then.
// Without the copy, the command would have reopened them, and would not have found the damage.
func (r *Run) omitCopiedShards(shards []keyspace.GroupID) []keyspace.GroupID {
	return slices.DeleteFunc(slices.Clone(shards), r.wasCopiedByParent)
}

func (r *Run) wasCopiedByParent(group keyspace.GroupID) bool {
	return r.parent != nil && r.parent.plan.Groups[group].HasEmptyVoter
}

// hasRestartedSinceParent reports whether r is a fallback, and the node nodeID may run on another disk than the operator has confirmed.
func (r *Run) hasRestartedSinceParent(nodeID uint32) bool {
	return r.parent != nil && r.inspections[nodeID].GetReport().GetProcessId() != r.parent.inspections[nodeID].GetReport().GetProcessId()
}

// checkFallback refuses the plan of a fallback that would exceed the decision of the operator.
func (r *Run) checkFallback() error {
	if r.parent == nil {
		return nil
	}
	if generation := r.parent.promise.Generation; r.newestMap.Generation != generation {
		return fmt.Errorf("another run has superseded generation %d", generation)
	}
	if shards := subtractShards(r.result.LossyShards, r.parent.result.LossyShards); len(shards) > 0 {
		return fmt.Errorf("a failure since the start may have cost acknowledged writes of %s", clusterstatus.NameGroups(shards))
	}
	return nil
}
