package metadata

import (
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/recovery"
	"github.com/primakv/primakv/internal/wire"
)

// A forced election may discard entries whose timestamps, map versions and node IDs are in use. The first
// leader of an epoch skips a range of each.
const (
	skippedVersions = 1 << 20
	// versionsPerEpoch orders the maps of two recoveries that do not know of each other.
	versionsPerEpoch = 1 << 12
	// skippedNodeIDs covers the lost registrations that no reachable node knows of.
	skippedNodeIDs = 32
)

// beginEpoch continues from the newest known map if a forced election has started an epoch since the last one.
func (l *leader) beginEpoch() {
	epoch := recovery.GetEpoch(l.GetTerm().GetTerm())
	if epoch <= l.latestMap.Epoch {
		return
	}
	if nodeMap := l.config.GetNodeMap(); nodeMap.Version > l.latestMap.Version {
		l.setLatestMap(nodeMap)
	}
	l.editMap(func(next *wire.ClusterMap) {
		next.Epoch = epoch
		next.OracleFloor = max(next.OracleFloor, l.state.OracleLimit) + keyspace.RecoveryTimestampSkip
		next.Version = max(next.Version+skippedVersions, epoch*versionsPerEpoch)
		for range min(skippedNodeIDs, placement.MaxNodeCount-len(next.Nodes)) {
			next.Nodes = append(next.Nodes, &wire.Node{Id: uint32(len(next.Nodes) + 1), State: wire.NodeState_REMOVED})
		}
	})
	l.config.Logger.Warn("continuing after a forced election", "map_version", l.latestMap.Version, "oracle_floor", l.latestMap.OracleFloor)
}

// restoreRegistration returns a skipped node ID to the sender of report, whose registration was lost.
func (l *leader) restoreRegistration(report *wire.NodeReport) {
	node := placement.FindNode(l.latestMap, report.GetNodeId())
	if node == nil || node.Address != "" || report.Address == "" || placement.FindAddress(l.latestMap, report.Address) != nil {
		return
	}
	l.config.Logger.Warn("adding a node whose registration a forced election has lost", "node_id", node.Id, "address", report.Address)
	l.editMap(func(next *wire.ClusterMap) {
		next.Nodes[node.Id-1] = &wire.Node{Id: node.Id, Address: report.Address, Zone: report.Zone}
	})
}
