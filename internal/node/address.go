package node

import (
	"fmt"

	"github.com/primakv/primakv/internal/placement"
)

// CheckDialedAddress returns an error if a peer that has dialed address expects another node, as after a change of
// IP addresses. An address that the cluster map lacks is an alias, such as that of a load balancer.
func (n *Node) CheckDialedAddress(address string, isPeerInCluster bool) error {
	if address == n.config.Address {
		return nil
	}
	// A node without a map cannot tell an alias, but has nothing to serve to a peer that knows its cluster.
	if clusterMap := n.ClusterMap(); clusterMap == nil && isPeerInCluster || clusterMap != nil && placement.FindAddress(clusterMap, address) != nil {
		return fmt.Errorf("address %s leads to another node, which advertises %s", address, n.config.Address)
	}
	return nil
}
