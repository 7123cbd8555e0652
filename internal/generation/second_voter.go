package generation

import (
	"cmp"
	"slices"

	"github.com/primakv/primakv/internal/diskspace"
	"github.com/primakv/primakv/internal/health"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/wire"
)

// A single voter acknowledges writes that no other node knows of. After a restart or a pause, nothing can show that it still has them,
// so it needs another recovery. A plan therefore adds a voter without data. The group then commits nothing until that voter has
// a copy, and follows the ordinary rules for two voters, one of which may be empty. See journal/bug-only-voter-needs-recover.md.

// maxCopyBytes bounds what one node sends to second voters and receives as one, because all shards stay closed meanwhile.
// It takes about 10 s at 1 Gbit/s. fallback.go bounds the time.
const maxCopyBytes = 1 << 30

// getCopyBudget returns Survivor.CopyBudgetBytes for the node of report.
func getCopyBudget(report *wire.NodeReport) int64 {
	if health.IsBlocked(report.Health) {
		return 0
	}
	budget := int64(maxCopyBytes)
	for budget > 0 && diskspace.ProjectHeadroom(report.Disk, budget) < 0 {
		budget /= 2
	}
	return budget
}

// addSecondVoters extends the restarts that have one voter, the metadata group's first, as far as the survivors' budgets allow.
// replicasByGroup holds the replicas with data. It must precede the placement of the groups in p.ClusterMap.
func (p *Plan) addSecondVoters(survivors []Survivor, replicasByGroup [][]Replica) {
	budgetsByNodeID := map[uint32]int64{}
	for _, survivor := range survivors {
		demand := measureSnapshotDemand(p, survivor.NodeID)
		budgetsByNodeID[survivor.NodeID] = survivor.CopyBudgetBytes - demand.growthBytes - demand.overlapBytes
	}
	for index, group := range p.Groups {
		restart, size := group.Restart, max(group.Source.GetSnapshotBytes(), 1)
		source := placement.FindNode(p.ClusterMap, keyspace.GetNodeID(restart.SourceReplicaId))
		if len(restart.Voters) > 1 || group.Source.IsDamaged || budgetsByNodeID[source.Id] < size { // A damaged source sends no snapshot.
			continue
		}
		candidates := slices.DeleteFunc(slices.Clone(p.ClusterMap.Nodes), func(node *wire.Node) bool {
			// A new replica would delete the node's earlier one before anything has verified the source's tables.
			hasData := slices.ContainsFunc(replicasByGroup[index], func(replica Replica) bool { return keyspace.GetNodeID(replica.ReplicaId) == node.Id })
			return node == source || hasData || node.State != wire.NodeState_ACTIVE || budgetsByNodeID[node.Id] < size
		})
		if len(candidates) == 0 {
			continue
		}
		getRank := func(node *wire.Node) int {
			switch {
			case slices.Contains(p.ClusterMap.Groups[index].NodeIds, node.Id):
				return 0
			case node.Zone != source.Zone:
				return 1
			}
			return 2
		}
		recipient := slices.MinFunc(candidates, func(a, b *wire.Node) int {
			return cmp.Or(cmp.Compare(getRank(a), getRank(b)), cmp.Compare(budgetsByNodeID[b.Id], budgetsByNodeID[a.Id]))
		})
		budgetsByNodeID[source.Id] -= size
		budgetsByNodeID[recipient.Id] -= size
		p.Groups[index].HasEmptyVoter = true
		// Every earlier ID of the recipient has a lower incarnation, and every later one a higher. A source without data starts its log at its own.
		incarnation := max(group.Source.GetLast().GetIndex()+1, keyspace.GetIncarnation(restart.SourceReplicaId))
		restart.Voters = append(restart.Voters, keyspace.MakeReplicaID(incarnation, recipient.Id))
	}
}
