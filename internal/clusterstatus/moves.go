package clusterstatus

import (
	"fmt"
	"slices"

	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/wire"
)

const stalledCopyAction = "check that the other nodes can dial its --advertise address, and that its disk works"

// AddFailedTarget lists node as one that receives no replicas for now.
func AddFailedTarget(status *wire.ClusterStatus, node *wire.Node) {
	status.Problems = append(status.Problems, &wire.Problem{
		Description: fmt.Sprintf("node %d at %s reports, but a copy of a replica to it made no progress", node.Id, node.Address),
		Action:      stalledCopyAction,
	})
}

// diagnoseDrain finds a draining member that the group can neither drop nor replace.
func (d diagnoser) diagnoseDrain(group *wire.GroupStatus) diagnosis {
	var drainingIDs []uint32
	for _, nodeID := range slices.Sorted(slices.Values(group.NodeIds)) {
		if placement.FindNode(d.clusterMap, nodeID).State == wire.NodeState_DRAINING {
			drainingIDs = append(drainingIDs, nodeID)
		}
	}
	if len(drainingIDs) == 0 || !d.isDrainBlocked[group.Group] {
		return diagnosis{}
	}
	return diagnosis{
		"no live, active node can take the replicas on " + d.nameNodes(drainingIDs),
		"start a node that is down, give a full one more disk space, or add one; the drain then continues",
	}
}

// diagnoseReplacement finds a missing replica, or a member that is down, that placement will not replace for lack of disk space.
func (d diagnoser) diagnoseReplacement(group *wire.GroupStatus) diagnosis {
	if group.LeaderNodeId == 0 || !d.isReplacementBlocked[group.Group] {
		return diagnosis{}
	}
	downIDs := slices.DeleteFunc(slices.Sorted(slices.Values(group.NodeIds)), func(nodeID uint32) bool { return d.isLive[nodeID] })
	if len(downIDs) == 0 {
		return diagnosis{"for lack of disk space, no live node can take another replica", "give the other nodes more disk space, or add a node"}
	}
	return diagnosis{
		"for lack of disk space, no live node can take the replicas on " + d.nameNodes(downIDs),
		"start the node that is down, give the others more disk space, or add a node; `node remove` needs that space too",
	}
}
