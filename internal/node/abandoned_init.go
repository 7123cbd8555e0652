package node

import (
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// abandonedInitTimeout is the time for which a preparation waits for its first node in any case, since its init may still run.
const abandonedInitTimeout = 2 * joinTimeout

// checkInitAbandoned passes true to done if the cluster of prepared, whose first node does not answer, can be given up.
//
// That loses no data: every other member of its metadata group must answer that it does not belong to the cluster. The first
// node alone is then no majority of that group, so the cluster has issued no timestamp.
func (n *Node) checkInitAbandoned(prepared *wire.ClusterMap, done func(isAbandoned bool)) {
	nodeIDs := slices.DeleteFunc(slices.Clone(prepared.Groups[keyspace.MetadataGroup].NodeIds), func(nodeID uint32) bool { return nodeID == prepared.Nodes[0].Id })
	if len(nodeIDs) == 0 || n.loop.Now() < max(n.joiner.firstPollAt, n.joiner.preparedAt)+abandonedInitTimeout {
		done(false)
		return
	}
	isAbandoned, pendingCount := true, len(nodeIDs)
	for _, nodeID := range nodeIDs {
		n.router.CallNode(prepared.Nodes[nodeID-1].Address, newProbe(""), forwardedProbeTimeout, func(response *wire.Response) {
			if peer := response.GetAdmin().GetProbe(); peer == nil || peer.Phase > wire.InitPhase_PHASE_PREPARED && peer.ClusterId == prepared.ClusterId {
				isAbandoned = false
			}
			if pendingCount--; pendingCount == 0 {
				done(isAbandoned)
			}
		})
	}
}
