package generation

import (
	"cmp"
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// GroupPlan is the restart of one group, and the evidence that it keeps every committed entry.
type GroupPlan struct {
	Restart *wire.GroupRestart
	// IntersectsQuorums means that every write quorum has a surviving log that is not known to be stale.
	IntersectsQuorums bool
	// UnconfirmedNodeIDs have the only such log of a quorum, and have restarted or paused since it caught up, so it may be an
	// old copy. It is empty unless IntersectsQuorums.
	UnconfirmedNodeIDs []uint32
}

// IsLossless reports whether the restart keeps every committed entry even if any one untrusted log is an old copy, as an election does.
func (p GroupPlan) IsLossless() bool { return p.IntersectsQuorums && len(p.UnconfirmedNodeIDs) == 0 }

// PlanGroup takes the surviving logs of one group, at least one.
func PlanGroup(logs []*wire.ReplicaLog) GroupPlan {
	originals := slices.DeleteFunc(slices.Clone(logs), func(log *wire.ReplicaLog) bool {
		return slices.ContainsFunc(logs, func(other *wire.ReplicaLog) bool { return isForkOf(log, other) })
	})
	source := chooseSource(originals)
	plan := GroupPlan{Restart: &wire.GroupRestart{Group: source.Group, SourceReplicaId: source.ReplicaId}, IntersectsQuorums: true}
	for _, log := range logs {
		if log == source || slices.Contains(source.Members, log.ReplicaId) && !lacksEntry(source, log.Committed) {
			plan.Restart.Voters = append(plan.Restart.Voters, log.ReplicaId)
		}
	}
	for _, voters := range source.VoterSets {
		intact := slices.DeleteFunc(slices.Clone(originals), func(log *wire.ReplicaLog) bool {
			return !slices.Contains(voters.ReplicaIds, log.ReplicaId) || isStale(log, logs)
		})
		requiredCount := (len(voters.ReplicaIds) + 1) / 2
		if len(intact) < requiredCount {
			return GroupPlan{Restart: plan.Restart}
		}
		for _, log := range intact {
			if len(intact) == requiredCount && !log.IsTrusted {
				plan.UnconfirmedNodeIDs = append(plan.UnconfirmedNodeIDs, keyspace.GetNodeID(log.ReplicaId))
			}
		}
	}
	return plan
}

func chooseSource(logs []*wire.ReplicaLog) *wire.ReplicaLog {
	committed := slices.MaxFunc(logs, func(a, b *wire.ReplicaLog) int { return comparePositions(a.Committed, b.Committed) }).Committed
	// After the loss of a quorum, the log that ends last may be a deposed leader's, and lack an entry that another knows to be committed.
	candidates := slices.DeleteFunc(slices.Clone(logs), func(log *wire.ReplicaLog) bool { return lacksEntry(log, committed) })
	return slices.MaxFunc(candidates, func(a, b *wire.ReplicaLog) int {
		return cmp.Or(comparePositions(a.Last, b.Last), comparePositions(a.Committed, b.Committed))
	})
}

// isStale reports whether log is known to lack entries that its replica has acknowledged.
func isStale(log *wire.ReplicaLog, logs []*wire.ReplicaLog) bool {
	return log.HasLostState || slices.ContainsFunc(logs, func(other *wire.ReplicaLog) bool {
		// A forced election of data format 3 stored the start of its term for all members, without their acknowledgements.
		isForced := other.Replicated.GetIndex() == 0 && keyspace.GetGeneration(other.Replicated.GetTerm()) > keyspace.GetGeneration(log.Last.Term)
		return !isForced && comparePositions(log.Last, other.Replicated) < 0
	})
}

// isForkOf reports whether log belongs to a restored leader, which has appended an uncommitted entry under the term and index of
// a different one in other. That log has all entries before the fork.
func isForkOf(log, other *wire.ReplicaLog) bool {
	own, original := log.LastChecksums, other.LastChecksums
	if !log.IsAuthor || other.IsAuthor || own.GetTerm() != original.GetTerm() {
		return false
	}
	for offset, checksum := range own.GetValues() {
		index := own.FirstIndex + uint64(offset)
		if otherOffset := index - original.FirstIndex; index > log.Committed.Index && otherOffset < uint64(len(original.Values)) && original.Values[otherOffset] != checksum {
			return true
		}
	}
	return false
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
