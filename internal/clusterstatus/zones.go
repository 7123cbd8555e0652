package clusterstatus

import (
	"fmt"
	"slices"

	"github.com/primakv/primakv/internal/wire"
)

// diagnoseZones reports a cluster in which only some nodes have a zone, as while zones are being introduced.
func diagnoseZones(nodes []*wire.NodeStatus) []*wire.Problem {
	withoutZone := slices.DeleteFunc(slices.Clone(nodes), func(node *wire.NodeStatus) bool { return node.Zone != "" })
	if len(withoutZone) == 0 || len(withoutZone) == len(nodes) {
		return nil
	}
	return []*wire.Problem{{
		Description: fmt.Sprintf("%d of %d nodes have no zone, such as node %d at %s, so the replicas of a shard may share one",
			len(withoutZone), len(nodes), withoutZone[0].Id, withoutZone[0].Address),
		Action: "restart each of them with --zone",
	}}
}
