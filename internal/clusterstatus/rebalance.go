package clusterstatus

import (
	"github.com/primakv/primakv/internal/diskspace"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/wire"
)

// checkBalance withdraws the readiness of a cluster that is between two rounds of moves.
func checkBalance(clusterMap *wire.ClusterMap, status *wire.ClusterStatus, assessHost func(nodeID uint32) (isSlow, isAvoided bool)) {
	if !status.Ready {
		return
	}
	health := make(map[uint32]placement.Health, len(status.Nodes))
	for _, node := range status.Nodes {
		if !node.Live {
			health[node.Id] = placement.Suspect
		} else if diskspace.GetLevel(node.Disk) >= diskspace.Full {
			health[node.Id] = placement.DiskFull
		}
	}
	observation := placement.Observation{GetHealth: func(nodeID uint32) placement.Health { return health[nodeID] }, AssessHost: assessHost}
	for _, group := range ListGroups(status) {
		observation.Leaders = append(observation.Leaders, GetLeader(group))
	}
	for group, assigned := range placement.Rebalance(clusterMap, observation, 1).GetGroups() {
		if !placement.IsSettled(assigned.NodeIds, observation.Leaders[group]) {
			status.Ready = false
			status.Problems = append(status.Problems, &wire.Problem{Description: "replicas have yet to be moved between the nodes", Action: "wait"})
			return
		}
	}
}
