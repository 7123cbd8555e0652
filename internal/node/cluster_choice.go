package node

import (
	"slices"

	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/wire"
)

// listNamedMembers returns those of results whose cluster joinPeers name, for the empty node at ownAddress. A node
// outside joinPeers may only know ownAddress from one that had it earlier. It counts if no join peer is
// initialized, and either there is none or its map has all of them.
func listNamedMembers(results []router.SurveyResult, joinPeers []string, ownAddress string) []router.SurveyResult {
	isJoinPeer := func(result router.SurveyResult) bool { return slices.Contains(joinPeers, result.Address) }
	hasJoinPeer := slices.ContainsFunc(results, isJoinPeer)
	return slices.DeleteFunc(slices.Clone(results), func(result router.SurveyResult) bool {
		if hasJoinPeer {
			return !isJoinPeer(result)
		}
		return len(joinPeers) > 0 && !hasAllPeers(result.ClusterMap, joinPeers, ownAddress)
	})
}

// hasAllPeers reports whether clusterMap has ownAddress and one of joinPeers, and has or has removed the others.
func hasAllPeers(clusterMap *wire.ClusterMap, joinPeers []string, ownAddress string) bool {
	isMember := func(address string) bool { return placement.FindAddress(clusterMap, address) != nil }
	isUnknown := func(address string) bool {
		return !slices.ContainsFunc(clusterMap.Nodes, func(node *wire.Node) bool { return node.Address == address })
	}
	return isMember(ownAddress) && slices.ContainsFunc(joinPeers, isMember) && !slices.ContainsFunc(joinPeers, isUnknown)
}

// chooseCluster returns those of members that are in the only cluster, or else in the only one whose map has
// ownAddress. It returns nil if there is no such cluster.
func chooseCluster(members []router.SurveyResult, ownAddress string) []router.SurveyResult {
	isOneCluster := func() bool {
		return !slices.ContainsFunc(members, func(member router.SurveyResult) bool {
			return member.ClusterMap.ClusterId != members[0].ClusterMap.ClusterId
		})
	}
	if !isOneCluster() {
		members = slices.DeleteFunc(slices.Clone(members), func(member router.SurveyResult) bool {
			return placement.FindAddress(member.ClusterMap, ownAddress) == nil
		})
	}
	if !isOneCluster() {
		return nil
	}
	return members
}
