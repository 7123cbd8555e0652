package clusterstatus

import (
	"fmt"
	"slices"

	"github.com/primakv/primakv/internal/diskspace"
	"github.com/primakv/primakv/internal/wire"
)

// listDiskProblems returns a problem for each of nodes that is short of disk space.
func listDiskProblems(nodes []*wire.NodeStatus) (problems []*wire.Problem) {
	for _, node := range nodes {
		level := diskspace.GetLevel(node.Disk)
		if level == diskspace.Ample {
			continue
		}
		action := "delete keys or finished jobs, add disk space, or add nodes"
		if level == diskspace.Exhausted {
			action = "add disk space, or end the backup or long transaction that retains old versions"
		}
		if size := node.Disk.DamagedBytes; size > 0 {
			action = fmt.Sprintf("once every group serves, delete damaged-* (%s) from its data directory; or %s", diskspace.FormatSize(size), action)
		}
		problems = append(problems, &wire.Problem{
			Description: fmt.Sprintf("node %d at %s %s; %s", node.Id, node.Address, diskspace.DescribeSpace(node.Disk), diskspace.DescribeEffect(level)),
			Action:      action,
		})
	}
	return problems
}

// listStalledVotersWithoutSpace returns the nodes to which the leader of group sends no snapshot, for its size. Only a stall shows that a
// replica waits for one: the log needs less space, and a transfer in progress has already taken a part of its own.
func (d diagnoser) listStalledVotersWithoutSpace(group *wire.GroupStatus) (nodeIDs []uint32) {
	for _, node := range d.status.Nodes {
		if slices.Contains(GetLeader(group).GetStalledVoterNodeIds(), node.Id) && !diskspace.HasRoomFor(node.Disk, group.StoredBytes) {
			nodeIDs = append(nodeIDs, node.Id)
		}
	}
	return nodeIDs
}

// FormatFreeSpace returns the cell of node in a table.
func FormatFreeSpace(node *wire.NodeStatus) string {
	if node.Disk == nil {
		return "-"
	}
	return fmt.Sprintf("%s (reserve %s)", diskspace.FormatSize(node.Disk.FreeBytes), diskspace.FormatSize(node.Disk.ReserveBytes))
}

// DescribeDisk returns "low disk", "full disk" or "".
func DescribeDisk(node *wire.NodeStatus) string {
	switch diskspace.GetLevel(node.Disk) {
	case diskspace.Ample:
		return ""
	case diskspace.Low:
		return "low disk"
	}
	return "full disk"
}
