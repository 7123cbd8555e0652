package clusterstatus

import (
	"fmt"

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
	if len(nodeIDs) >= len(group.NodeIds) {
		return diagnosis{condition + ", and no replica is intact", "check those nodes' logs and disks: after an input/output error, " +
			"a replica resumes once its disk is readable; the replicas of a shard also combine their readable parts; " +
			"if the leader logs that a key range has no readable copy, or the group has one replica, keep the data directories, and restore a backup into a new cluster"}
	}
	return diagnosis{condition, "wait while an intact replica repairs them, and check those nodes' disks"}
}
