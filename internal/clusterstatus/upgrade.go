package clusterstatus

import (
	"fmt"
	"slices"
	"strings"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// maxNamedNodes bounds the addresses in the next step of an upgrade.
const maxNamedNodes = 3

// NewIncompatibleReport stands for the report of a node that runs, but accepts only versions that the observer does not.
func NewIncompatibleReport(nodeID uint32, versions clusterversion.Range) *wire.NodeReport {
	return &wire.NodeReport{NodeId: nodeID, Version: &wire.NodeVersion{Oldest: versions.Oldest, Latest: versions.Latest, IsIncompatible: true}}
}

// FormatVersions returns the versions that a node supports for a table, as "4" or "4-5", or "" if they are unknown.
func FormatVersions(version *wire.NodeVersion) string {
	if version == nil {
		return ""
	}
	return clusterversion.GetRange(version).FormatBounds()
}

// FindLatestVersion returns the highest version of the cluster or of a live node's binary.
func FindLatestVersion(status *wire.ClusterStatus) clusterversion.Version {
	latest := status.GetUpgrade().GetClusterVersion()
	for _, node := range status.Nodes {
		if node.Live {
			latest = max(latest, node.Version.GetLatest())
		}
	}
	return latest
}

// CheckFinalizable returns what an operator must do before a finalization of version may begin, or nil.
func CheckFinalizable(status *wire.ClusterStatus, version clusterversion.Version) error {
	if err := CheckNodeVersions(status, version); err != nil {
		return err
	}
	var connectionCount uint32
	var address string
	for _, node := range status.Nodes {
		if node.Version.OutdatedClientCount > 0 {
			connectionCount, address = connectionCount+node.Version.OutdatedClientCount, node.Version.OutdatedClientAddress
		}
	}
	if connectionCount > 0 {
		return fmt.Errorf("upgrade or stop the Go clients and commands that lack version %d (connections: %d, such as from %s)", version, connectionCount, address)
	}
	return nil
}

// CheckNodeVersions is the part of CheckFinalizable that also holds back a finalization that has begun.
func CheckNodeVersions(status *wire.ClusterStatus, version clusterversion.Version) error {
	if names := nameMatchingNodes(status, func(node *wire.NodeStatus) bool { return node.Version == nil }); names != "" {
		return fmt.Errorf("start %s with a release that supports version %d, or run `primakv node remove` for a node that is lost", names, version)
	}
	if names := nameMatchingNodes(status, func(node *wire.NodeStatus) bool {
		return !node.Live || !clusterversion.GetRange(node.Version).Contains(version)
	}); names != "" {
		return fmt.Errorf("restart %s with a release that supports %v, one node at a time", names,
			clusterversion.Range{Oldest: status.Upgrade.ClusterVersion, Latest: version})
	}
	return nil
}

// nameMatchingNodes returns "" if no node matches.
func nameMatchingNodes(status *wire.ClusterStatus, matches func(*wire.NodeStatus) bool) string {
	var addresses []string
	for _, node := range status.Nodes {
		if matches(node) {
			addresses = append(addresses, node.Address)
		}
	}
	if len(addresses) > maxNamedNodes {
		return fmt.Sprintf("%s and %d more", strings.Join(addresses[:maxNamedNodes], ", "), len(addresses)-maxNamedNodes)
	}
	return strings.Join(addresses, ", ")
}

// addUpgradeStatus requires the nodes and the shards of status. An upgrade is no problem, and leaves the cluster ready.
func addUpgradeStatus(clusterMap *wire.ClusterMap, status *wire.ClusterStatus) {
	upgrade := &wire.UpgradeStatus{ClusterVersion: clusterversion.GetActive(clusterMap), PendingVersion: clusterMap.PendingClusterVersion}
	status.Upgrade = upgrade
	var outdatedShards []keyspace.GroupID
	for _, shard := range status.Shards {
		if shard.Report != nil && max(clusterversion.Base, shard.Report.ClusterVersion) < upgrade.ClusterVersion {
			outdatedShards = append(outdatedShards, shard.Group)
		}
	}
	switch latest := FindLatestVersion(status); {
	case upgrade.PendingVersion != 0:
		upgrade.NextStep = fmt.Sprintf("wait until all nodes have recorded version %d", upgrade.PendingVersion)
		if err := CheckNodeVersions(status, upgrade.PendingVersion); err != nil {
			upgrade.NextStep = err.Error() + "; the finalization then continues, unless an earlier release has run for long enough to cancel it"
		}
	case len(outdatedShards) > 0:
		upgrade.PendingVersion = upgrade.ClusterVersion
		upgrade.NextStep = fmt.Sprintf("wait until version %d is in the log of %s", upgrade.ClusterVersion, NameGroups(outdatedShards))
	case latest > upgrade.ClusterVersion:
		upgrade.NextStep = fmt.Sprintf("run `primakv upgrade finalize` to switch to version %d; afterward no node can be rolled back", latest)
		if err := CheckFinalizable(status, latest); err != nil {
			upgrade.NextStep = err.Error()
		}
	}
}

func describeIncompatibleNode(status *wire.ClusterStatus, node *wire.NodeStatus) *wire.Problem {
	versions, clusterVersion := clusterversion.GetRange(node.Version), status.Upgrade.ClusterVersion
	problem := &wire.Problem{
		Description: fmt.Sprintf("node %d at %s runs, but supports only %v, and the cluster has version %d", node.Id, node.Address, versions, clusterVersion),
		Action:      fmt.Sprintf("restart it on its data directory with a release that supports version %d", clusterVersion),
	}
	if versions.Oldest > clusterVersion {
		problem.Action += "; if an upgrade has just been finalized, use the new release's `primakv status` instead"
	}
	return problem
}

// listIncompatibleMembers returns the nodes of group that run another version.
func listIncompatibleMembers(status *wire.ClusterStatus, group *wire.GroupStatus) (nodeIDs []uint32) {
	for _, node := range status.Nodes {
		if node.Version.GetIsIncompatible() && (slices.Contains(group.NodeIds, node.Id) || slices.Contains(findLatestReplica(group).GetVoterNodeIds(), node.Id)) {
			nodeIDs = append(nodeIDs, node.Id)
		}
	}
	return nodeIDs
}

// replaceWaitReasons removes the advice of replicas that take a peer of another version for a failed one.
func replaceWaitReasons(status *wire.ClusterStatus) {
	for _, group := range ListGroups(status) {
		if group.LeaderNodeId != 0 || len(listIncompatibleMembers(status, group)) == 0 {
			continue
		}
		for index, replica := range group.Replicas {
			group.Replicas[index] = replica.CloneVT()
			group.Replicas[index].WaitReason = "no leader: other replicas run another version"
		}
	}
}
