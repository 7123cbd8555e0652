package node

import (
	"fmt"
	"slices"

	"github.com/primakv/primakv/internal/wire"
)

// handleForeignPeer records that the node at address belongs to another cluster. That address counts as down.
func (n *Node) handleForeignPeer(address string, cause error) {
	if !slices.Contains(n.foreignAddresses, address) {
		n.foreignAddresses = append(n.foreignAddresses, address)
		n.config.Logger.Warn("an address leads to another cluster; remove it from --join and from the clients' endpoints", "address", address, "error", cause)
	}
}

// checkDirectory fails a node that has just started if all of Join and all other nodes of its map belong to another
// cluster. Any other peer, even one that is down, may be the node's own cluster, whose addresses were reused.
func (n *Node) checkDirectory() {
	peers := n.listOtherPeers(n.config.Join)
	if len(peers) == 0 {
		return
	}
	for _, node := range n.ClusterMap().Nodes {
		if node.State != wire.NodeState_REMOVED {
			peers = append(peers, node.Address)
		}
	}
	n.failIfAllForeign(n.listOtherPeers(peers))
}

// failIfAllForeign connects to each of peers in turn, while they refuse because they belong to another cluster.
func (n *Node) failIfAllForeign(peers []string) {
	n.router.CallNode(peers[0], newProbe(""), joinTimeout, func(response *wire.Response) {
		switch {
		case response.Error == nil || !slices.Contains(n.foreignAddresses, peers[0]):
		case len(peers) > 1:
			n.failIfAllForeign(peers[1:])
		default:
			n.config.OnFailure(fmt.Errorf("%w: it belongs to cluster %s, but the nodes to join and all its other nodes belong to another cluster: %s: %s",
				ErrWrongDirectory, n.ClusterID(), peers[0], response.Error.Message))
		}
	})
}
