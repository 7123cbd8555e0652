package node

import (
	"fmt"
	"slices"
	"strings"

	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/wire"
)

// An empty node has only its flags and Config.PreviousClusterID as evidence of its cluster. Without --cluster-id, it joins a cluster only if that
// accounts for every peer in --join. No timeout relaxes this rule.

// joinPeer is the result of a probe of one address in --join.
type joinPeer struct {
	address     string
	hasAnswered bool
	clusterID   string // Empty unless the peer belongs to a cluster or has begun to join one.
}

// findNamedCluster returns the ID of the cluster that peers belong to, or "" if none belongs to one.
func findNamedCluster(peers []joinPeer) (string, error) {
	var first joinPeer
	for _, peer := range peers {
		if first.clusterID == "" {
			first = peer
		} else if peer.clusterID != "" && peer.clusterID != first.clusterID {
			return "", fmt.Errorf("--join names more than one cluster: %s is in cluster %s, %s is in cluster %s; correct it, or set --cluster-id",
				first.address, first.clusterID, peer.address, peer.clusterID)
		}
	}
	return first.clusterID, nil
}

// hasAddress reports whether a member or a removed node of clusterMap has address.
func hasAddress(clusterMap *wire.ClusterMap, address string) bool {
	return slices.ContainsFunc(clusterMap.Nodes, func(node *wire.Node) bool { return node.Address == address })
}

// checkJoinPeers returns an error unless peers show that the node at ownAddress belongs to the cluster of clusterMap.
// No peer may be in another cluster.
func checkJoinPeers(peers []joinPeer, clusterMap *wire.ClusterMap, ownAddress string) error {
	isMember := func(address string) bool { return placement.FindAddress(clusterMap, address) != nil }
	isNamed := slices.ContainsFunc(peers, func(peer joinPeer) bool { return peer.clusterID == clusterMap.ClusterId })
	// A cluster that has only announced itself may know ownAddress from a node that had it earlier.
	hasMemberPeer := slices.ContainsFunc(peers, func(peer joinPeer) bool { return isMember(peer.address) })
	if !isNamed && len(peers) > 0 && (!isMember(ownAddress) || !hasMemberPeer) {
		return fmt.Errorf("--join names no node of cluster %s", clusterMap.ClusterId)
	}
	// If the cluster has removed both this node and a peer, another cluster may have taken over their machines.
	isRemoved := hasAddress(clusterMap, ownAddress) && !isMember(ownAddress)
	var unknownAddresses []string
	for _, peer := range peers {
		if isKnown := isNamed && peer.hasAnswered || isMember(peer.address) || hasAddress(clusterMap, peer.address) && !isRemoved; !isKnown {
			unknownAddresses = append(unknownAddresses, peer.address)
		}
	}
	if len(unknownAddresses) > 0 {
		return fmt.Errorf("cluster %s does not have %s, which --join names and which may be in another cluster",
			clusterMap.ClusterId, strings.Join(unknownAddresses, ", "))
	}
	return nil
}

// checkPreviousCluster returns an error if the node would leave the cluster previousID for clusterID without an answer from all of peers,
// one of which is in that cluster. What the other cluster's map says of a silent peer or of this node may be outdated.
func checkPreviousCluster(peers []joinPeer, previousID, clusterID string) error {
	isNamed := slices.ContainsFunc(peers, func(peer joinPeer) bool { return peer.clusterID == clusterID })
	if previousID == "" || previousID == clusterID || isNamed && !hasSilentPeer(peers) {
		return nil
	}
	return fmt.Errorf("this node was last in cluster %s, and enters cluster %s only if --join names a node of it and all nodes in --join answer", previousID, clusterID)
}

func hasSilentPeer(peers []joinPeer) bool {
	return slices.ContainsFunc(peers, func(peer joinPeer) bool { return !peer.hasAnswered })
}

// isNewBesideSilentPeer reports whether the node at ownAddress would be a new member of the cluster of clusterMap, although one of
// peers has not answered. That peer may have left the cluster for another, of which this node is a wiped member.
func isNewBesideSilentPeer(peers []joinPeer, clusterMap *wire.ClusterMap, ownAddress string) bool {
	return placement.FindAddress(clusterMap, ownAddress) == nil && hasSilentPeer(peers)
}

// checkAnnouncedClusters returns an error if announcedIDs has another cluster than clusterID.
func checkAnnouncedClusters(announcedIDs []string, clusterID string) error {
	for _, announcedID := range announcedIDs {
		if announcedID != clusterID {
			return fmt.Errorf("cluster %s knows this node's address, and may have the node in --join that does not answer, but the others are in cluster %s", announcedID, clusterID)
		}
	}
	return nil
}
