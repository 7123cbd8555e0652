package node

import (
	"net"
	"net/netip"
	"slices"

	"github.com/primakv/primakv/internal/wire"
)

// resolveJoinAliases calls done with peers, in which each silent one that is another name of a node of clusterMap has the
// address of that node. The checks of the join then decide as if --join had that address.
func (n *Node) resolveJoinAliases(peers []joinPeer, clusterMap *wire.ClusterMap, done func([]joinPeer)) {
	isUnknown := func(peer joinPeer) bool { return !peer.hasAnswered && !hasAddress(clusterMap, peer.address) }
	if n.config.LookupHost == nil || n.config.ClusterID != "" || !slices.ContainsFunc(peers, isUnknown) {
		done(peers)
		return
	}
	resolved := slices.Clone(peers)
	n.loop.Go(func() {
		for index, peer := range peers {
			if isUnknown(peer) {
				resolved[index].address = findAliasTarget(peer.address, clusterMap, n.config.LookupHost)
			}
		}
	}, func() { done(resolved) })
}

// findAliasTarget returns the address of the latest node of clusterMap that alias resolves to, or else alias. It may block.
func findAliasTarget(alias string, clusterMap *wire.ClusterMap, lookupHost func(string) []netip.Addr) string {
	aliasHost, aliasPort, err := net.SplitHostPort(alias)
	if err != nil {
		return alias
	}
	aliasIPs := lookupHost(aliasHost)
	if len(aliasIPs) == 0 {
		return alias
	}
	for _, node := range slices.Backward(clusterMap.Nodes) {
		if host, port, err := net.SplitHostPort(node.Address); err == nil && port == aliasPort && isSameHost(aliasIPs, lookupHost(host)) {
			return node.Address
		}
	}
	return alias
}

// isSameHost reports whether nodeIPs has all of aliasIPs in one IP version. A name of several machines is no alias of one of them,
// since the others may be in another cluster.
func isSameHost(aliasIPs, nodeIPs []netip.Addr) bool {
	return slices.ContainsFunc(aliasIPs, func(first netip.Addr) bool {
		return !slices.ContainsFunc(aliasIPs, func(ip netip.Addr) bool { return ip.Is4() == first.Is4() && !slices.Contains(nodeIPs, ip) })
	})
}
