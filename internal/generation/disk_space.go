package generation

import (
	"fmt"
	"slices"

	"github.com/primakv/primakv/internal/clusterstatus"
	"github.com/primakv/primakv/internal/diskspace"
	"github.com/primakv/primakv/internal/health"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// No shard reopens until every node has stored the generation and every group has committed in it. One full disk would therefore
// close all shards, after a step that cannot be undone.

// snapshotDemand is the disk space that a node needs for snapshots, each of which replaces its group's checkpoint once it is complete.
type snapshotDemand struct {
	groups       []keyspace.GroupID
	growthBytes  int64
	overlapBytes int64 // The most that a snapshot and its predecessor occupy beyond the larger of the two.
}

// checkDiskSpace returns an error that names a survivor on whose disk plan cannot be completed.
func (r *Run) checkDiskSpace(plan *Plan) error {
	for _, node := range r.listInitializedSurvivors() {
		report, demand := r.inspections[node.Id].Report, measureSnapshotDemand(plan, node.Id)
		var effect string
		switch size := demand.growthBytes + demand.overlapBytes; {
		case health.IsBlocked(report.Health) && report.Health.Cause == wire.DelayCause_DELAY_STORAGE && diskspace.GetLevel(report.Disk) == diskspace.Exhausted:
			effect = "its storage is blocked"
		case len(demand.groups) > 0 && !diskspace.HasRoomFor(report.Disk, size):
			effect = fmt.Sprintf("it needs %s more for snapshots of %s", diskspace.FormatSize(size), clusterstatus.NameGroups(demand.groups))
		default:
			continue
		}
		return fmt.Errorf("%w: node %d at %s %s, and %s, so nothing was changed; add disk space, or stop the node and name it in --lost",
			ErrDiskFull, node.Id, node.Address, diskspace.DescribeSpace(report.Disk), effect)
	}
	return nil
}

// measureSnapshotDemand covers the groups whose voters have no majority without a snapshot.
func measureSnapshotDemand(plan *Plan, nodeID uint32) (demand snapshotDemand) {
	for _, group := range plan.Groups {
		index := slices.IndexFunc(group.SnapshotRecipients, func(replica Replica) bool { return keyspace.GetNodeID(replica.ReplicaId) == nodeID })
		if index >= 0 && group.needsSnapshot() {
			newBytes, oldBytes := group.Source.SnapshotBytes, group.SnapshotRecipients[index].SnapshotBytes
			demand.groups = append(demand.groups, group.Restart.Group)
			demand.growthBytes, demand.overlapBytes = demand.growthBytes+max(newBytes-oldBytes, 0), max(demand.overlapBytes, min(newBytes, oldBytes))
		}
	}
	return demand
}
