package clusterstatus

import (
	"slices"

	"github.com/primakv/primakv/internal/health"
	"github.com/primakv/primakv/internal/wire"
)

// ListNeededBlockedVoters returns the nodes with blocked storage among the voters of group, unless the other live, trusted voters
// are a majority. Such nodes answer heartbeats, so the group keeps its leader although it commits nothing.
func ListNeededBlockedVoters(status *wire.ClusterStatus, group *wire.GroupStatus) (blockedNodeIDs []uint32) {
	leader, workingCount := GetLeader(group), 0
	for _, node := range status.Nodes {
		switch {
		case !node.Live || !slices.Contains(leader.GetVoterNodeIds(), node.Id) || slices.Contains(leader.GetDemotedNodeIds(), node.Id):
		case health.IsBlocked(node.Health) && node.Health.Cause == wire.DelayCause_DELAY_STORAGE:
			blockedNodeIDs = append(blockedNodeIDs, node.Id)
		case !findReplica(group, node.Id).GetRecovering(): // A rejoin needs a majority of the other voters.
			workingCount++
		}
	}
	if workingCount > (len(leader.GetVoterNodeIds())-len(leader.GetDemotedNodeIds()))/2 {
		return nil
	}
	return blockedNodeIDs
}
