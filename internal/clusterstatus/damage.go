package clusterstatus

import (
	"fmt"
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

func (d diagnoser) diagnoseDamage(group *wire.GroupStatus) diagnosis {
	var nodeIDs []uint32
	for _, replica := range group.Replicas {
		if replica.Damage != "" {
			nodeIDs = append(nodeIDs, keyspace.GetNodeID(replica.ReplicaId))
		}
	}
	if len(nodeIDs) == 0 {
		return diagnosis{}
	}
	condition := fmt.Sprintf("the replicas on %s have damaged tables", d.nameNodes(nodeIDs))
	if slices.ContainsFunc(listMembers(group), func(nodeID uint32) bool { return d.mayHaveIntactCopy(group, nodeID) }) {
		return diagnosis{condition, "wait while an intact replica repairs them, and check those nodes' disks"}
	}
	action := "check those nodes' logs and disks: after an input/output error, " +
		"a replica resumes once its disk is readable; the replicas of a shard also combine their readable parts; " +
		"if the leader logs that a key range has no readable copy, or the group has one replica, keep the data directories, and restore a backup into a new cluster"
	if d.clusterMap.Generation > 0 {
		action = "keep the data directories of the nodes that `primakv recover` has retired, which may have the only good copy; " + action
	}
	return diagnosis{condition + ", and no replica is intact", action}
}

// listMembers returns the desired nodes of group and the members of its latest configuration. It may repeat a node.
func listMembers(group *wire.GroupStatus) []uint32 {
	latest := findLatestReplica(group)
	return slices.Concat(group.NodeIds, latest.GetVoterNodeIds(), latest.GetLearnerNodeIds())
}

// mayHaveIntactCopy is false for an empty replica, to which a damaged one sends no snapshot.
func (d diagnoser) mayHaveIntactCopy(group *wire.GroupStatus, nodeID uint32) bool {
	if !d.isLive[nodeID] {
		return slices.Contains(group.NodeIds, nodeID)
	}
	replica := findReplica(group, nodeID)
	return replica.GetLastIndex() > 0 && replica.Damage == ""
}
