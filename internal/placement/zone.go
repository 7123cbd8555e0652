package placement

import (
	"fmt"
	"slices"
	"strings"

	"github.com/primakv/primakv/internal/wire"
)

// CheckZone returns an error if the node at address has no zone, although one of nodes that is not removed has one.
// Placement would treat it as a failure domain of its own.
func CheckZone(address, zone string, nodes ...*wire.Node) error {
	// The maps of format 3 can hold a zone of white space.
	index := slices.IndexFunc(nodes, func(node *wire.Node) bool {
		return strings.TrimSpace(node.Zone) != "" && node.State != wire.NodeState_REMOVED
	})
	if zone != "" || index < 0 {
		return nil
	}
	return fmt.Errorf("node %s has no zone, but the cluster has zones (%s is in zone %q); start it with --zone", address, nodes[index].Address, nodes[index].Zone)
}
