package clusterstatus

import (
	"fmt"

	"github.com/primakv/primakv/internal/wire"
)

// checkRedundancy reports a replicated cluster that has too few active nodes for its replicas, as after a recovery. None of its groups
// is fully replicated. ClusterStatus.Ready stays, because no further replica can be placed.
func checkRedundancy(clusterMap *wire.ClusterMap, status *wire.ClusterStatus) {
	activeCount, replicaCount := 0, 0
	for _, node := range status.Nodes {
		if node.State == wire.NodeState_ACTIVE {
			activeCount++
		}
	}
	for _, shard := range status.Shards {
		replicaCount = max(replicaCount, len(shard.NodeIds))
	}
	if max(activeCount, replicaCount) >= int(clusterMap.ReplicationFactor) {
		return
	}
	for _, group := range ListGroups(status) {
		group.Ready = false
	}
	status.Problems = append(status.Problems, &wire.Problem{
		Description: fmt.Sprintf("each shard has only %d of %d replicas, so the cluster tolerates no failure", replicaCount, clusterMap.ReplicationFactor),
		Action:      "add nodes, and keep the data directories of the retired ones until each shard has its replicas",
	})
}
