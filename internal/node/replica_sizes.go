package node

import (
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/multiraft"
)

// replicaSizeInterval separates the measurements of the replicas, each of which lists all tables of the engine.
const replicaSizeInterval = 10 * time.Second

// replicaSizes is the latest measurement, by which placement decides whether a replica fits a disk.
type replicaSizes struct {
	bytesByGroup map[keyspace.GroupID]int64
	isPending    bool // A measurement is running, or has ended within replicaSizeInterval.
}

// refreshReplicaSizes starts a measurement if one is due and the disk has a limit. No report waits for it.
func (n *Node) refreshReplicaSizes(host *multiraft.Host) {
	sizes := &n.reporter.replicaSizes
	if sizes.isPending || n.config.GetDiskSpace() == nil {
		return
	}
	sizes.isPending = true
	host.MeasureReplicas(func(bytesByGroup map[keyspace.GroupID]int64) {
		n.loop.Post(func() {
			sizes.bytesByGroup = bytesByGroup
			n.loop.After(replicaSizeInterval, func() { sizes.isPending = false })
		})
	})
}
