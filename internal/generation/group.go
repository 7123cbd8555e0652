package generation

import (
	"cmp"
	"slices"

	"github.com/primakv/primakv/internal/clusterstatus"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// Replica is a surviving replica that has data.
type Replica struct {
	*wire.ReplicaLog
	// IsCurrent means that the replica is trusted, or that the operator has confirmed its node. Evidence of a lost state overrides it.
	IsCurrent bool
	IsDamaged bool
	// RecordFloor is that of the applied entries, all of which are committed. It is 0 if the replica has reported none.
	RecordFloor keyspace.Timestamp
}

// GroupPlan is the restart of one group.
type GroupPlan struct {
	Restart *wire.GroupRestart
	// IsLossless means that the source has every committed entry of its generation: each majority has a member of Intact.
	IsLossless bool
	// HasReadableCopy means that a voter is undamaged, and needs no snapshot from the source.
	HasReadableCopy bool
	// ReadableNodeIDs holds the nodes of those voters.
	ReadableNodeIDs []uint32
	// LaggingLearnerNodeIDs holds the nodes of the replicas that are no voters of the source, and lack a committed entry.
	LaggingLearnerNodeIDs []uint32
	Source                Replica
	// Intact holds the replicas that are proven to have all that they have acknowledged.
	Intact []Replica
	// SnapshotRecipients holds the voters that lack an entry which the source has truncated.
	SnapshotRecipients []Replica
	// RolledBackNodeIDs holds the nodes of the forks, and of the members whose logs end before an
	// entry that all members have acknowledged.
	RolledBackNodeIDs []uint32
}

// PlanGroup takes the surviving replicas of one group, at least one.
func PlanGroup(replicas []Replica) GroupPlan {
	originals := slices.DeleteFunc(slices.Clone(replicas), func(replica Replica) bool {
		return isFork(replica, replicas)
	})
	// If two originals contradict each other, both entries may be acknowledged, and one will be lost.
	plan := GroupPlan{Intact: slices.DeleteFunc(slices.Clone(originals), func(replica Replica) bool {
		return !replica.IsCurrent || isStale(replica, replicas) || isContradicted(replica, originals)
	})}
	committed := slices.MaxFunc(originals, func(a, b Replica) int { return comparePositions(a.Committed, b.Committed) }).Committed
	// Only an intact log is the source of a lossless plan. Another may be a restored leader's, with different entries under the same
	// terms and indexes. If it knows of a commit that all intact logs lack, one of those is not what it was confirmed to be.
	if source, isFound := chooseSource(plan.Intact, committed); isFound && plan.intersectsMajorities(source.VoterSets) {
		plan.Source, plan.IsLossless = source, true
	} else {
		plan.Source, _ = chooseSource(originals, committed)
	}
	plan.Restart = &wire.GroupRestart{Group: plan.Source.Group, SourceReplicaId: plan.Source.ReplicaId}
	for _, replica := range replicas {
		isRolledBack := slices.Contains(plan.Source.Members, replica.ReplicaId) &&
			clusterstatus.IsRolledBack(replica.ReplicaId, replica.HasUnfinishedRebuild, replica.Last, plan.Source.Replicated)
		if isRolledBack || isFork(replica, replicas) {
			plan.RolledBackNodeIDs = append(plan.RolledBackNodeIDs, keyspace.GetNodeID(replica.ReplicaId))
		}
		isVoter := slices.ContainsFunc(plan.Source.VoterSets, func(voters *wire.VoterSet) bool { return slices.Contains(voters.ReplicaIds, replica.ReplicaId) })
		if !isVoter && lacksEntry(replica.ReplicaLog, committed) {
			plan.LaggingLearnerNodeIDs = append(plan.LaggingLearnerNodeIDs, keyspace.GetNodeID(replica.ReplicaId))
		}
		if replica == plan.Source || slices.Contains(plan.Source.Members, replica.ReplicaId) && !lacksCommitOf(plan.Source.ReplicaLog, replica.ReplicaLog) {
			plan.Restart.Voters = append(plan.Restart.Voters, replica.ReplicaId)
			if lacksEntry(replica.ReplicaLog, plan.Source.TermStarts[0]) {
				plan.SnapshotRecipients = append(plan.SnapshotRecipients, replica)
			} else if !replica.IsDamaged {
				plan.HasReadableCopy, plan.ReadableNodeIDs = true, append(plan.ReadableNodeIDs, keyspace.GetNodeID(replica.ReplicaId))
			}
		}
	}
	return plan
}

// needsSnapshot reports whether the voters have no majority until the source has sent a snapshot.
func (p GroupPlan) needsSnapshot() bool {
	return 2*len(p.SnapshotRecipients) >= len(p.Restart.Voters)
}

// chooseSource returns the most recent of replicas that has the entry at committed. After the loss of a quorum, the log that
// ends last may be a deposed leader's, and lack it.
func chooseSource(replicas []Replica, committed *wire.LogPosition) (source Replica, isFound bool) {
	candidates := slices.DeleteFunc(slices.Clone(replicas), func(replica Replica) bool { return lacksEntry(replica.ReplicaLog, committed) })
	if len(candidates) == 0 {
		return Replica{}, false
	}
	return slices.MaxFunc(candidates, func(a, b Replica) int {
		return cmp.Or(comparePositions(a.Last, b.Last), comparePositions(a.Committed, b.Committed))
	}), true
}

func (p GroupPlan) intersectsMajorities(voterSets []*wire.VoterSet) bool {
	return !slices.ContainsFunc(voterSets, func(voters *wire.VoterSet) bool {
		missing := slices.DeleteFunc(slices.Clone(voters.ReplicaIds), func(id uint64) bool {
			return slices.ContainsFunc(p.Intact, func(replica Replica) bool { return replica.ReplicaId == id })
		})
		return len(missing) > len(voters.ReplicaIds)/2
	})
}

// coversGeneration reports whether the source also has every entry that was committed in the generation of clusterMap.
// A recovery sets the voters without their acknowledgement, so a log of an earlier generation shows nothing about their
// majorities. But the group has never started that generation if its source of that time is intact, and has no entry of it.
func (p GroupPlan) coversGeneration(clusterMap *wire.ClusterMap) bool {
	if keyspace.GetGeneration(p.Source.Last.Term) >= clusterMap.Generation {
		return true
	}
	possibleSourceIDs := clusterMap.Groups[p.Source.Group].NodeIds
	if sourceIDs := clusterMap.PendingRecovery.GetSourceNodeIds(); len(sourceIDs) == len(clusterMap.Groups) {
		possibleSourceIDs = []uint32{sourceIDs[p.Source.Group]}
	}
	return !slices.ContainsFunc(possibleSourceIDs, func(nodeID uint32) bool {
		return !slices.ContainsFunc(p.Intact, func(replica Replica) bool { return keyspace.GetNodeID(replica.ReplicaId) == nodeID })
	})
}

// isStale reports whether replica is known to lack entries that it has acknowledged.
func isStale(replica Replica, replicas []Replica) bool {
	return replica.HasLostState || isBehindFence(replica, replicas)
}

// isBehindFence reports whether the log of replica ends before the Replicated position of one of replicas.
func isBehindFence(replica Replica, replicas []Replica) bool {
	return slices.ContainsFunc(replicas, func(other Replica) bool { return clusterstatus.EndsBeforeFence(replica.Last, other.Replicated) })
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
