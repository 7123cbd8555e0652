package clusterstatus

import (
	"fmt"

	"github.com/primakv/primakv/internal/wire"
)

// checkRedundancy reports a replicated cluster that has a single node, as after a recovery. None of its groups is fully
// replicated. ClusterStatus.Ready stays, because no further replica can be placed.
func checkRedundancy(clusterMap *wire.ClusterMap, status *wire.ClusterStatus) {
	if clusterMap.ReplicationFactor <= 1 || len(status.Nodes) > 1 {
		return
	}
	for _, group := range ListGroups(status) {
		group.Ready = false
	}
	status.Problems = append(status.Problems, &wire.Problem{
		Description: fmt.Sprintf("each shard has only 1 of %d replicas, so the cluster tolerates no failure", clusterMap.ReplicationFactor),
		Action:      "add nodes, or start the retired ones on empty directories",
	})
}
