package generation

import (
	"slices"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// This file applies the commits that the shards have reported to the metadata leader. See journal/reported-commits.md.

// electionDelay covers the election that follows the release of held pre-votes, and a second round of it.
const electionDelay = 3 * time.Second

// lacksReportedCommit reports whether a survivor knows of an entry that the shard has committed beyond the log of its source.
// The log of a lossless source ends at or after every committed entry, so a true confirmation is never refuted.
func (r *Run) lacksReportedCommit(shard GroupPlan) bool {
	group := shard.Restart.Group
	isBeyondSource := func(commit *wire.LogPosition) bool {
		return keyspace.GetGeneration(commit.GetTerm()) == r.plannedFromMap.Generation && comparePositions(shard.Source.GetLast(), commit) < 0
	}
	return slices.ContainsFunc(r.survivors, func(node *wire.Node) bool {
		found := r.inspections[node.Id]
		return slices.ContainsFunc(found.Logs, func(log *wire.ReplicaLog) bool { return log.Group == group && isBeyondSource(log.ReportedCommit) }) ||
			slices.ContainsFunc(found.Commits.GetShards(), func(commit *wire.ShardCommit) bool {
				return commit.Shard == group && isBeyondSource(&wire.LogPosition{Term: commit.Term, Index: commit.Index})
			})
	})
}

// getElectionWait returns the time after which the lossy shards of the latest plan that hold their pre-votes may have elected leaders,
// which proves their replicas intact. It is 0 if none holds any, or if no election could make them lossless.
func (r *Run) getElectionWait(generation uint64) time.Duration {
	lossyShards := r.result.LossyShards
	if len(lossyShards) == 0 {
		return 0
	}
	plan := r.planWithConfirmation(generation, listNodeIDs(r.survivors))
	pending := r.planWithConfirmation(generation, r.confirmedNodeIDs).ClusterMap.PendingRecovery
	if len(subtractShards(pending.LossyShards, plan.ClusterMap.PendingRecovery.LossyShards)) == 0 {
		return 0
	}
	if slices.ContainsFunc(lossyShards, func(shard keyspace.GroupID) bool { return r.lacksReportedCommit(plan.Groups[shard]) }) {
		return 0
	}
	var wait time.Duration
	for _, node := range r.survivors {
		for _, replica := range r.inspections[node.Id].Report.Replicas {
			if hold := time.Duration(replica.Status.PreVoteHoldNs); hold > 0 && slices.Contains(lossyShards, replica.Status.Group) {
				wait = max(wait, hold+electionDelay)
			}
		}
	}
	return wait
}
