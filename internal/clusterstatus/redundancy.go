package clusterstatus

import (
	"fmt"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// checkRedundancy reports the groups that stay below the replication factor because placement can use only targetCount nodes, as after
// a recovery. They are not fully replicated. ClusterStatus.Ready stays, because no further replica can be placed.
func checkRedundancy(clusterMap *wire.ClusterMap, status *wire.ClusterStatus, targetCount int) {
	replicationFactor := int(clusterMap.ReplicationFactor)
	if targetCount >= replicationFactor { // See lacksReplicas.
		return
	}
	var groups []keyspace.GroupID
	minReplicaCount := replicationFactor
	for _, group := range ListGroups(status) {
		if len(group.NodeIds) < replicationFactor {
			group.Ready, groups, minReplicaCount = false, append(groups, group.Group), min(minReplicaCount, len(group.NodeIds))
		}
	}
	if len(groups) > 0 {
		status.Problems = append(status.Problems, &wire.Problem{
			Description: fmt.Sprintf("there are only %d of %d replicas for %s, so the cluster tolerates no failure", minReplicaCount, replicationFactor, NameGroups(groups)),
			Action:      "add nodes, and keep the data directories of the retired ones until each shard has its replicas",
		})
	}
}
