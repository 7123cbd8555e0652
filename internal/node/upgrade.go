package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/wire"
)

// UpgradeConfig is a node's part in rolling upgrades. Each function may be nil.
type UpgradeConfig struct {
	// Versions are those of the binary. Zero selects clusterversion.Supported.
	Versions clusterversion.Range
	// RaiseDirectoryVersion durably makes the data directory refuse a binary that lacks version. It may block.
	RaiseDirectoryVersion func(version clusterversion.Version)
	// LowerDirectoryVersion durably makes the data directory admit a binary of version again. It may block.
	LowerDirectoryVersion func(version clusterversion.Version)
	// CountOutdatedClients is that of transport.Server.
	CountOutdatedClients func() (clientCount int, address string)
	// GetVersionMismatch is that of transport.Pool.
	GetVersionMismatch func(address string) *clusterversion.MismatchError
}

// GetAcceptedVersions returns the versions of which a peer or a client must support one.
func (n *Node) GetAcceptedVersions() clusterversion.Range {
	versions := n.config.Upgrade.Versions
	versions.Oldest = max(versions.Oldest, clusterversion.GetActive(n.ClusterMap()))
	return versions
}

// checkClusterVersion returns an error if this binary cannot be a member of the cluster of clusterMap, which may be nil.
func (n *Node) checkClusterVersion(clusterMap *wire.ClusterMap) error {
	if clusterMap == nil {
		return nil
	}
	if err := cmp.Or(n.config.Upgrade.Versions.CheckRunnable(clusterversion.GetActive(clusterMap)), wire.CheckKnown(clusterMap)); err != nil {
		return fmt.Errorf("this binary cannot run in cluster %s: %w", clusterMap.ClusterId, err)
	}
	return nil
}

// raiseDirectoryVersion precedes the use of a stored or new record, and may block. A binary that lacks a pending
// version keeps running, and its reports hold back the finalization. It undoes the raise for a finalization that record cancels.
// A crash before record is stored repeats both.
func (n *Node) raiseDirectoryVersion(record *wire.NodeIdentity) {
	config, version := n.config.Upgrade, clusterversion.GetRequired(record.ClusterMap)
	if previous := n.directoryMap.Swap(record.ClusterMap); isFinalizationCancelled(previous, record.ClusterMap) && version < n.directoryVersion.Load() {
		n.directoryVersion.Store(version)
		if config.LowerDirectoryVersion != nil {
			config.LowerDirectoryVersion(version)
		}
	}
	if record.Phase <= wire.InitPhase_PHASE_PREPARED || version <= n.directoryVersion.Load() || !config.Versions.Contains(version) {
		return
	}
	if config.RaiseDirectoryVersion != nil {
		config.RaiseDirectoryVersion(version)
	}
	n.directoryVersion.Store(version)
}

// isFinalizationCancelled takes two maps that a node has stored in turn. A new generation may have lost a completed finalization instead.
func isFinalizationCancelled(previous, next *wire.ClusterMap) bool {
	return next != nil && previous.GetPendingClusterVersion() > clusterversion.GetRequired(next) && previous.GetGeneration() == next.Generation
}

func (n *Node) describeVersion() *wire.NodeVersion {
	config := n.config.Upgrade
	version := &wire.NodeVersion{
		Oldest: config.Versions.Oldest, Latest: config.Versions.Latest, Release: clusterversion.Release,
		DirectoryVersion: max(clusterversion.Base, n.directoryVersion.Load()),
	}
	if config.CountOutdatedClients != nil && n.GetAcceptedVersions().Oldest < version.Latest {
		clientCount, address := config.CountOutdatedClients()
		version.OutdatedClientCount, version.OutdatedClientAddress = uint32(clientCount), address
	}
	return version
}

// stopIfOutdated takes the cause of a disconnect. A node that its cluster refuses after a finalization gets no cluster map
// that would stop it. It may be called from any goroutine.
func (n *Node) stopIfOutdated(address string, cause error) {
	mismatch, ok := errors.AsType[*clusterversion.MismatchError](cause)
	if !ok || !mismatch.IsLocalOutdated() || mismatch.PeerClusterID == "" {
		return
	}
	if ownID := n.ClusterID(); ownID == mismatch.PeerClusterID || ownID == "" && slices.Contains(n.config.Join, address) {
		n.config.OnFailure(fmt.Errorf("this binary cannot run in cluster %s, whose node %s refuses it: %w", mismatch.PeerClusterID, address, mismatch))
	}
}
