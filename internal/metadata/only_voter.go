package metadata

import (
	"slices"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
)

// The only voter of the metadata group may run on an old copy, and any other node of its map may since
// have become a voter. A map that it changed alone could replace that node's replicas, so only an
// operator changes the map until each of those nodes has reported. See journal/lost-state.md.

// isAwaited reports whether node may hold a voter that this leader, as the only voter, does not know of.
func (l *leader) isAwaited(node *wire.Node) bool {
	if int(node.Id) > l.inheritedNodeCount || node.State != wire.NodeState_ACTIVE || l.nodes[node.Id-1].report != nil {
		return false
	}
	voters := l.GetTerm().Voters
	return len(voters) == 1 && keyspace.GetNodeID(voters[0]) != node.Id
}

// findAwaitedNode returns a node that blocks changes of the map, or nil.
func (l *leader) findAwaitedNode() *wire.Node {
	if index := slices.IndexFunc(l.latestMap.Nodes, l.isAwaited); index >= 0 {
		return l.latestMap.Nodes[index]
	}
	return nil
}

// checkReporter refuses a report from another history of the cluster, whose sender must get neither
// this leader's map nor its watermarks. The sender then announces itself, which stops an old copy.
func (l *leader) checkReporter(node *wire.Node, report *wire.NodeReport) *wire.Error {
	if report.Address != "" && report.Address != node.Address {
		return rpc.Errorf(wire.ErrorCode_INVALID_REQUEST, "node %d is %s, but %s reports under its ID", node.Id, node.Address, report.Address)
	}
	if len(l.GetTerm().Voters) == 1 && len(report.Replicas) > 0 {
		if status := report.Replicas[0].GetStatus(); status.GetGroup() == keyspace.MetadataGroup && len(status.GetVoterNodeIds()) > 1 {
			return rpc.Errorf(wire.ErrorCode_INVALID_REQUEST, "the metadata leader is the only voter, but node %d knows the voters %v", node.Id, status.VoterNodeIds)
		}
	}
	return nil
}
