package metadata

import (
	"github.com/primakv/primakv/internal/clusterstatus"
	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// A finalization has two steps, because a node may return to its previous binary right after any report:
//
//  1. The map gets a pending version. From then on no node without it registers, and each node that has it
//     makes its data directory refuse earlier binaries.
//  2. Once every node has reported such a directory, the pending version becomes the cluster version.
//
// A node that is rolled back before its part of step 1 keeps serving, and only delays step 2. The map holds all state, so
// any later leader completes the finalization.

// beginFinalization does step 1, unless that is done.
func (l *leader) beginFinalization(version clusterversion.Version) *wire.Error {
	if version <= clusterversion.GetRequired(l.latestMap) {
		return nil
	}
	if err := clusterstatus.CheckFinalizable(l.getStatus(), version); err != nil {
		return rpc.Errorf(wire.ErrorCode_INVALID_REQUEST, "cannot finalize version %d: %v", version, err)
	}
	l.config.Logger.Info("finalizing an upgrade", "cluster_version", version)
	l.editMap(func(next *wire.ClusterMap) { next.PendingClusterVersion = version })
	return nil
}

// advanceClusterVersion does step 2 if it is due. It also restores a version that a shard has, but
// that a recovery of the metadata group has discarded.
func (l *leader) advanceClusterVersion() {
	confirmedVersion, shardVersion := l.latestMap.PendingClusterVersion, clusterversion.Base
	for _, node := range l.latestMap.Nodes {
		if node.State == wire.NodeState_REMOVED {
			continue
		}
		report := l.nodes[node.Id-1].report
		confirmedVersion = min(confirmedVersion, report.GetVersion().GetDirectoryVersion())
		for _, replica := range report.GetReplicas() {
			shardVersion = max(shardVersion, replica.GetShard().GetClusterVersion())
		}
	}
	version := max(confirmedVersion, shardVersion)
	if version <= clusterversion.GetActive(l.latestMap) {
		return
	}
	l.config.Logger.Info("raising the cluster version", "cluster_version", version)
	l.editMap(func(next *wire.ClusterMap) {
		if next.ClusterVersion = version; next.PendingClusterVersion <= version {
			next.PendingClusterVersion = 0
		}
	})
	if len(l.latestLosses) > len(l.latestMap.Losses) {
		l.proposeLosses(l.latestLosses)
	}
}

// findIncompatibleNode returns the report that stands for node if it runs without a common version, and otherwise nil.
// probeUnresponsiveNodes keeps that knowledge current.
func (l *leader) findIncompatibleNode(node *wire.Node) *wire.NodeReport {
	if l.config.GetVersionMismatch == nil {
		return nil
	}
	if mismatch := l.config.GetVersionMismatch(node.Address); mismatch != nil {
		return clusterstatus.NewIncompatibleReport(node.Id, mismatch.Peer)
	}
	return nil
}
