package clusterversion

import (
	"fmt"

	"github.com/primakv/primakv/internal/wire"
)

// GetActive returns the version whose formats the cluster of clusterMap may use.
func GetActive(clusterMap *wire.ClusterMap) Version { return max(Base, clusterMap.GetClusterVersion()) }

// GetRequired returns the version that a new node of clusterMap must support. It exceeds GetActive during a finalization.
func GetRequired(clusterMap *wire.ClusterMap) Version {
	return max(GetActive(clusterMap), clusterMap.GetPendingClusterVersion())
}

// GetRange returns the versions that node supports. For nil, it contains none of them.
func GetRange(node *wire.NodeVersion) Range { return Range{node.GetOldest(), node.GetLatest()} }

// CheckReadable returns an error that matches wire.ErrUnsupportedFormat if version is too new for a binary with the range r.
func (r Range) CheckReadable(version Version) error {
	if version > r.Latest {
		return fmt.Errorf("%w: the cluster was finalized at version %d, but the binary supports only %v", wire.ErrUnsupportedFormat, version, r)
	}
	return nil
}

// CheckRunnable is CheckReadable, and also refuses a version that such a binary can no longer write.
func (r Range) CheckRunnable(version Version) error {
	if version < r.Oldest {
		return fmt.Errorf("%w: the cluster is still at version %d, but the binary supports only %v; upgrade through the releases in between",
			wire.ErrUnsupportedFormat, version, r)
	}
	return r.CheckReadable(version)
}
