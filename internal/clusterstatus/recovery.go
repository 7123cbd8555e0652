package clusterstatus

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/wire"
)

const unfinishedRecoveryAction = "wait for `primakv recover` to finish, or run it again"

// AdviseConfirmation explains --confirm-current for nodeNames. Any of them may run on an old copy,
// so the advice contains no argument that an operator could paste without checking each node.
func AdviseConfirmation(nodeNames string) string {
	return "the disks of " + nodeNames + " cannot be verified after a restart or a pause: " +
		"name a node in --confirm-current only if you know that it was not restored from a copy or a " +
		"snapshot, named in an earlier --lost, or rebuilt from an empty store without becoming ready, " +
		"because a false confirmation loses writes without a report"
}

// IsServing reports whether group has a leader that a recovery does not keep closed.
func IsServing(group *wire.GroupStatus) bool {
	return group.GetLeaderNodeId() != 0 && !group.Report.GetIsClosed()
}

// checkRecovery precedes the other problems of status with that of an unfinished recovery, which may be their cause.
func checkRecovery(clusterMap *wire.ClusterMap, reports []*wire.NodeReport, status *wire.ClusterStatus) {
	status.Generation = clusterMap.Generation
	problems := diagnoseGroups(status.Shards, func(shard *wire.GroupStatus) diagnosis {
		if !shard.Report.GetIsClosed() {
			return diagnosis{}
		}
		shard.Ready = false
		return diagnosis{"closed by an unfinished recovery", unfinishedRecoveryAction + "; it names any data loss that it refuses"}
	})
	if len(problems) == 0 && (clusterMap.PendingRecovery != nil || slices.ContainsFunc(reports, isFrozenByRecovery)) {
		problems = []*wire.Problem{{Description: "a recovery is unfinished", Action: unfinishedRecoveryAction}}
	}
	if status.IsRecoveryUnfinished = len(problems) > 0; status.IsRecoveryUnfinished {
		status.Ready, status.Problems = false, append(problems, status.Problems...)
	}
	for _, report := range reports {
		if node := placement.FindNode(clusterMap, report.GetNodeId()); node != nil && report.IsRetired {
			status.Ready, status.Problems = false, slices.Insert(status.Problems, 0, &wire.Problem{
				Description: fmt.Sprintf("the data directory of node %d at %s is retired: `primakv recover` has continued the cluster without it", node.Id, node.Address),
				Action:      "stop that node, and start those that the recovery has kept, which have the later writes",
			})
		}
	}
}

func isFrozenByRecovery(report *wire.NodeReport) bool {
	return report.GetIsFrozen() && !report.IsRetired
}

// describeUnverifiedDisks extends the advice to recover with the nodes whose disks that may be unable to verify: those with an
// untrusted copy of a shard that has no leader to confirm it. It omits the nodes that a fence proves to be old copies.
func (d diagnoser) describeUnverifiedDisks() string {
	var nodeIDs []uint32
	for _, shard := range d.status.Shards {
		for _, replica := range shard.Replicas {
			if shard.LeaderNodeId == 0 && replica.Recovering && replica.LastIndex > 0 {
				nodeIDs = append(nodeIDs, keyspace.GetNodeID(replica.ReplicaId))
			}
		}
	}
	var advice string
	rolledBackIDs := listRolledBackNodes(d.status)
	if nodeIDs = slices.DeleteFunc(nodeIDs, func(nodeID uint32) bool { return slices.Contains(rolledBackIDs, nodeID) }); len(nodeIDs) > 0 {
		advice = "; " + AdviseConfirmation(d.nameNodes(slices.Compact(slices.Sorted(slices.Values(nodeIDs)))))
	}
	if len(rolledBackIDs) > 0 {
		advice += fmt.Sprintf("; the logs on %s are provably old, so if it still refuses and no current disk can return, add --accept-data-loss", d.nameNodes(rolledBackIDs))
	}
	return advice
}

// listRolledBackNodes returns, in ascending order, the nodes whose confirmation `primakv recover` ignores: those of the members
// that the fence of their group's latest replica proves to be rolled back.
func listRolledBackNodes(status *wire.ClusterStatus) (nodeIDs []uint32) {
	for _, group := range ListGroups(status) {
		latest := findLatestReplica(group)
		replicated := &wire.LogPosition{Term: latest.GetReplicatedTerm(), Index: latest.GetReplicatedIndex()}
		for _, replica := range group.Replicas {
			last := &wire.LogPosition{Term: replica.LastTerm, Index: replica.LastIndex}
			// The report of a replica that is trusted may merely be older than that of latest.
			if replica.Recovering && replica.LastIndex > 0 && slices.Contains(latest.GetMemberReplicaIds(), replica.ReplicaId) &&
				IsRolledBack(replica.ReplicaId, replica.HasUnfinishedRebuild, last, replicated) {
				nodeIDs = append(nodeIDs, keyspace.GetNodeID(replica.ReplicaId))
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(nodeIDs)))
}

// IsRolledBack reports whether the member replicaID, whose log ends at last, has acknowledged the fence replicated and lost it since.
// A member that was added after that entry has never acknowledged it, unless it has finished its rebuild.
func IsRolledBack(replicaID uint64, hasUnfinishedRebuild bool, last, replicated *wire.LogPosition) bool {
	isAddedAfterFence := keyspace.GetIncarnation(replicaID) > replicated.GetIndex()
	return (!hasUnfinishedRebuild || !isAddedAfterFence) && EndsBeforeFence(last, replicated)
}

// EndsBeforeFence reports whether a log that ends at last lacks the entry at replicated, which every member has acknowledged.
func EndsBeforeFence(last, replicated *wire.LogPosition) bool {
	// A forced election of data format 3 stored the start of its term for all members, without their acknowledgements.
	isForced := replicated.GetIndex() == 0 && keyspace.GetGeneration(replicated.GetTerm()) > keyspace.GetGeneration(last.GetTerm())
	return !isForced && cmp.Or(cmp.Compare(last.GetTerm(), replicated.GetTerm()), cmp.Compare(last.GetIndex(), replicated.GetIndex())) < 0
}

// SetLosses adds to status what only the metadata leader knows: the data losses that no operator has acknowledged.
func SetLosses(status *wire.ClusterStatus, losses []*wire.LossReport) {
	status.Losses = losses
	for index, loss := range losses {
		status.Problems = slices.Insert(status.Problems, index, &wire.Problem{
			Description: DescribeLoss(loss),
			Action:      "repair the application's data from `losses` in `primakv status --json`, call `Repair` for each job queue, and run `primakv recover --acknowledge`",
		})
	}
}

// DescribeLoss summarizes loss in one sentence.
func DescribeLoss(loss *wire.LossReport) string {
	var proven, possible []keyspace.GroupID
	lostAfterTS := loss.LastTs
	for _, shard := range loss.Shards {
		if lostAfterTS = min(lostAfterTS, shard.LostAfterTs); shard.IsProven {
			proven = append(proven, shard.Shard)
		} else {
			possible = append(possible, shard.Shard)
		}
	}
	text, conjunction := "a recovery", ""
	if len(proven) > 0 {
		text, conjunction = text+" has lost commits of "+NameGroups(proven), ", and"
	}
	if len(possible) > 0 {
		text += conjunction + " may have lost commits of " + NameGroups(possible)
	}
	count := fmt.Sprint(loss.PartialTxnCount)
	if loss.IsIncomplete {
		count += ", and possibly others in that range whose records no longer exist"
	}
	return fmt.Sprintf("%s, with timestamps above %d and up to %d (partly applied transactions: %s); "+
		"a transaction in that range may also be applied although it was aborted", text, lostAfterTS, loss.LastTs, count)
}
