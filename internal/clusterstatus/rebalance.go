package clusterstatus

import (
	"github.com/primakv/primakv/internal/diskspace"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/wire"
)

// ObserveCluster returns the input for placement that status shows. Each node that is down counts as dead.
func ObserveCluster(status *wire.ClusterStatus) placement.Observation {
	nodesByID := make(map[uint32]*wire.NodeStatus, len(status.Nodes))
	for _, node := range status.Nodes {
		nodesByID[node.Id] = node
	}
	observation := placement.Observation{
		GetHealth: func(nodeID uint32) placement.Health { return getPlacementHealth(nodesByID[nodeID]) },
		GetDisk:   func(nodeID uint32) *wire.DiskSpace { return nodesByID[nodeID].GetDisk() },
	}
	for _, group := range ListGroups(status) {
		observation.Leaders, observation.Replicas = append(observation.Leaders, GetLeader(group)), append(observation.Replicas, group.Replicas)
		observation.StoredBytes = append(observation.StoredBytes, group.StoredBytes)
	}
	return observation
}

// getPlacementHealth takes nil for a removed node.
func getPlacementHealth(node *wire.NodeStatus) placement.Health {
	switch {
	case !node.GetLive():
		return placement.Dead
	case diskspace.GetLevel(node.Disk) >= diskspace.Full:
		return placement.DiskFull
	}
	return placement.Live
}

// checkBalance withdraws the readiness of a cluster that is between two rounds of moves.
func checkBalance(clusterMap *wire.ClusterMap, status *wire.ClusterStatus) {
	if !status.Ready {
		return
	}
	// All groups are ready, so a node that is down has no replica: the leader has replaced it, or will do the same moves then.
	observation := ObserveCluster(status)
	for group, assigned := range placement.Rebalance(clusterMap, observation, 1).GetGroups() {
		if !placement.IsSettled(assigned.NodeIds, observation.Leaders[group]) {
			status.Ready = false
			status.Problems = append(status.Problems, &wire.Problem{Description: "replicas have yet to be moved between the nodes", Action: "wait"})
			return
		}
	}
}
