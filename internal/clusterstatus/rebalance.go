package clusterstatus

import (
	"github.com/primakv/primakv/internal/diskspace"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/wire"
)

// getPlacementHealth returns what the status shows of the metadata leader's judgement of node.
func getPlacementHealth(node *wire.NodeStatus) placement.Health {
	switch {
	case !node.Live:
		return placement.Suspect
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
	health := make(map[uint32]placement.Health, len(status.Nodes))
	for _, node := range status.Nodes {
		if health[node.Id] = getPlacementHealth(node); !node.Live {
			health[node.Id] = placement.Dead // All groups are ready, so it has no replica: the leader has replaced it, or will do the same moves then.
		}
	}
	observation := placement.Observation{GetHealth: func(nodeID uint32) placement.Health { return health[nodeID] }}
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
