package placement

import (
	"cmp"
	"slices"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

// Health is a node's state as judged from its reports.
type Health int

// A suspect node neither gains nor loses replicas. A dead node loses them.
const (
	Live Health = iota
	Suspect
	Dead
)

// Observation is what the reports say about a cluster.
type Observation struct {
	GetHealth func(nodeID uint32) Health
	// Leaders holds the status of each group's serving leader, or nil if it has none.
	Leaders []*wire.ReplicaStatus
}

// IsSettled reports whether the Raft configuration of leader, which may be nil, is nodeIDs.
func IsSettled(nodeIDs []uint32, leader *wire.ReplicaStatus) bool {
	return len(leader.GetLearnerNodeIds()) == 0 && slices.Equal(slices.Sorted(slices.Values(nodeIDs)), leader.GetVoterNodeIds())
}

// Rebalance returns a copy of clusterMap with the next moves and the same version, or nil if there
// is nothing to change now. A group moves one replica at a time, and only while it has a leader. No
// move starts while maxMoves groups are moving.
func Rebalance(clusterMap *wire.ClusterMap, observation Observation, maxMoves int) *wire.ClusterMap {
	l := newLayout(clusterMap, observation.GetHealth)
	var settled []*group
	isChanged := false
	for id, leader := range observation.Leaders {
		switch g := l.groups[id]; {
		case leader == nil:
		case IsSettled(clusterMap.Groups[id].NodeIds, leader):
			settled = append(settled, g)
		default:
			isChanged = l.redirectMove(g, leader) || isChanged
			if g.findLeavingTarget(leader) == nil {
				maxMoves--
			}
		}
	}
	// Repairs come first, and may use up the moves.
	for _, move := range []func(*group) bool{l.repairMembers, l.improveMembers} {
		settled = slices.DeleteFunc(settled, func(g *group) bool {
			if maxMoves <= 0 || !move(g) {
				return false
			}
			maxMoves--
			isChanged = true
			return true
		})
	}
	for _, g := range settled {
		isChanged = g.improveLeader() || isChanged
	}
	if !isChanged {
		return nil
	}
	next := clusterMap.CloneVT()
	l.storeGroups(next)
	return next
}

// findLeavingTarget returns a member that is leaving before it has become a voter, or nil.
func (g *group) findLeavingTarget(leader *wire.ReplicaStatus) *node {
	for _, member := range g.members {
		if member.isLeaving && !slices.Contains(leader.VoterNodeIds, member.id) {
			return member
		}
	}
	return nil
}

// redirectMove gives up a move whose target is leaving, and reports whether it changed g.
func (l *layout) redirectMove(g *group, leader *wire.ReplicaStatus) bool {
	source := g.findLeavingTarget(leader)
	if source == nil {
		return false
	}
	if target := l.chooseNode(g, source); target != nil {
		g.replaceMember(source, target)
		return true
	}
	if source.isActive && len(leader.VoterNodeIds) < shardReplicaCount {
		return false // It may have been promoted since the report, and the group must not lose a voter.
	}
	// No other node can take the replica, so the group keeps the voters that it has.
	var voters []*node
	for _, nodeID := range leader.VoterNodeIds {
		voters = append(voters, l.nodes[nodeID-1])
	}
	g.setMembers(voters)
	return true
}

// repairMembers makes one change toward the right number of replicas, none on a leaving node.
func (l *layout) repairMembers(g *group) bool {
	var source *node // A dead member goes before one that still votes.
	for _, member := range g.members {
		if member.isLeaving && (source == nil || !member.isLive) {
			source = member
		}
	}
	switch replicaCount := GetReplicaCount(g.id, l.activeCount); {
	case len(g.members) > max(replicaCount, shardReplicaCount):
		g.removeMember(cmp.Or(source, g.members[len(g.members)-1]))
		return true
	case source != nil || len(g.members) < replicaCount:
		target := l.chooseNode(g, source)
		if len(g.members) < min(replicaCount, shardReplicaCount) {
			source = nil // It may be alive after all, and the group must not lose a replica.
		}
		if target != nil {
			g.replaceMember(source, target)
		}
		return target != nil
	default:
		return false
	}
}

// improveMembers moves one replica of a healthy group, if that separates its replicas better, or
// separates them as well and evens the replica counts.
func (l *layout) improveMembers(g *group) bool {
	if slices.ContainsFunc(g.members, func(member *node) bool { return !member.isTarget }) {
		return false
	}
	var bestSource, bestTarget *node
	bestGain := [...]int{0, 0, 1} // A difference of one replica is as even as possible.
	// Backward, so that the preferred leader moves only if it is the single best source.
	for _, source := range slices.Backward(g.members) {
		target := l.chooseNode(g, source)
		if target == nil {
			return false
		}
		before, after := l.countConflicts(g, source, source), l.countConflicts(g, target, source)
		gain := [...]int{before[0] - after[0], before[1] - after[1], source.replicaCount - target.replicaCount}
		if g.id == keyspace.MetadataGroup {
			gain[2] = 0
		}
		if slices.Compare(gain[:], bestGain[:]) > 0 {
			bestSource, bestTarget, bestGain = source, target, gain
		}
	}
	if bestSource != nil {
		g.replaceMember(bestSource, bestTarget)
	}
	return bestSource != nil
}

// improveLeader prefers another member as leader if the first is leaving, or if that evens the
// leader counts. It copies no data, so it does not count as a move.
func (g *group) improveLeader() bool {
	leader, best := g.members[0], g.members[0]
	for _, member := range g.members[1:] {
		if member.isTarget && (best.isLeaving || member.leaderCount < best.leaderCount) {
			best = member
		}
	}
	isUneven := g.id != keyspace.MetadataGroup && leader.isLive && leader.leaderCount > best.leaderCount+1
	if best == leader || !leader.isLeaving && !isUneven {
		return false
	}
	g.removeMember(best)
	g.setMembers(append([]*node{best}, g.members...))
	return true
}
