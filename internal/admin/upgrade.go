package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/primakv/primakv/internal/clusterstatus"
	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/wire"
)

// FinalizeUpgrade raises the cluster version to the latest one of this binary, and waits until every group has logged it,
// and every node that answers knows it.
// It returns the version that the cluster had at the start. It changes nothing while a node is down or lacks that version,
// or a connected client lacks it. A finalization that has begun continues without the caller.
func (c *Client) FinalizeUpgrade(ctx context.Context) (previousVersion clusterversion.Version, err error) {
	const version = clusterversion.Latest
	request := &wire.AdminRequest{Body: &wire.AdminRequest_FinalizeUpgrade{FinalizeUpgrade: &wire.FinalizeUpgradeRequest{ClusterVersion: version}}}
	isAccepted := false
	err = pollUntil(ctx, func() (isDone bool, err error) {
		status, err := c.GetDetailedStatus(ctx)
		if err != nil {
			return previousVersion == 0 || !errors.Is(err, ErrUnavailable) && ctx.Err() == nil, err
		}
		upgrade := status.Upgrade
		if previousVersion == 0 {
			previousVersion = upgrade.ClusterVersion
		}
		switch latest := clusterstatus.FindLatestVersion(status); {
		case latest > version:
			return true, fmt.Errorf("nodes support version %d, but this command supports only %v: run it from the new release", latest, clusterversion.Supported)
		case upgrade.ClusterVersion == version:
			index := slices.IndexFunc(status.Shards, func(shard *wire.GroupStatus) bool {
				return max(clusterversion.Base, shard.Report.GetClusterVersion()) < version
			})
			if index < 0 {
				err := c.checkNodeMaps(ctx, status, version)
				return err == nil, err
			}
			return false, fmt.Errorf("the cluster has version %d, but no leader of shard %d has confirmed it yet", version, status.Shards[index].Group)
		case upgrade.PendingVersion == version || isAccepted:
			if err := clusterstatus.CheckNodeVersions(status, version); err != nil {
				return true, fmt.Errorf("the finalization of version %d has begun, and continues once you %w", version, err)
			}
			return false, fmt.Errorf("the finalization of version %d has begun, and continues without this command", version)
		}
		if err := clusterstatus.CheckFinalizable(status, version); err != nil {
			return true, fmt.Errorf("cannot finalize version %d yet: %w", version, err)
		}
		// The leader repeats the check with reports that may be a second older, so its refusal is not final.
		if _, err := c.callLeader(ctx, request, updateTimeout); err != nil {
			return false, err
		}
		isAccepted = true
		return false, fmt.Errorf("the finalization of version %d has begun, and continues without this command", version)
	})
	return previousVersion, err
}

// checkNodeMaps returns an error if a node answers with a map from before version. That node would
// still admit an outdated program, and show it a cluster whose other nodes all run another version.
func (c *Client) checkNodeMaps(ctx context.Context, status *wire.ClusterStatus, version clusterversion.Version) error {
	return cmp.Or(runConcurrently(len(status.Nodes), func(index int) error {
		node := status.Nodes[index]
		if !node.Live {
			return nil
		}
		clusterMap, err := c.fetchNodeMap(ctx, node.Address)
		if err == nil && clusterversion.GetActive(clusterMap) < version {
			return fmt.Errorf("the cluster has version %d, but node %d at %s has yet to learn that", version, node.Id, node.Address)
		}
		return nil
	})...)
}

// chooseInitialVersion returns the latest version that this binary and all of nodes support.
func chooseInitialVersion(nodes []*wire.ProbeResponse) clusterversion.Version {
	version := clusterversion.Latest
	for _, node := range nodes {
		version = min(version, node.GetVersion().GetLatest())
	}
	return version
}
