package node

import "github.com/primakv/primakv/internal/diskspace"

// getLockDiskLimit returns the bytes of undecided prewrites for which this node and each of its peers have disk space.
func (n *Node) getLockDiskLimit() int64 {
	limit := diskspace.GetLockLimit(n.config.GetDiskSpace())
	if host := n.host.Load(); host != nil {
		limit = min(limit, diskspace.GetLockLimit(host.GetLeastPeerDiskSpace()))
	}
	return limit
}
