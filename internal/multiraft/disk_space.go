package multiraft

import (
	"time"

	"github.com/primakv/primakv/internal/diskspace"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// The health probes carry each node's free disk space to its peers. See package diskspace.

// spaceWarningInterval separates a replica's warnings about snapshots that do not fit.
const spaceWarningInterval = time.Minute

// DiskObserver is the part of a Replica that knows the disks of its group. Its method runs on the replica's loop.
type DiskObserver interface {
	// GetLimitingDisk returns the result of diskspace.FindLimitingDisk at the last tick.
	GetLimitingDisk() diskspace.ReplicaDisk
}

// groupDisks is what a replica derives from the disks of its group at each tick.
type groupDisks struct {
	limiting         diskspace.ReplicaDisk
	failureThreshold int64 // See diskspace.GetFailureThreshold.
	knowsPeers       bool  // False after a start, until the probes have reported the disks of all peers that respond.
	nextWarningAt    time.Duration
}

// GetLimitingDisk implements DiskObserver.
func (r *replica) GetLimitingDisk() diskspace.ReplicaDisk { return r.disks.limiting }

// getDiskSpace returns nil if nodeID is unreachable.
func (h *Host) getDiskSpace(nodeID uint32) *wire.DiskSpace {
	if nodeID == h.config.NodeID {
		return h.config.GetDiskSpace()
	}
	return h.health.GetPeerDiskSpace(nodeID)
}

func (r *replica) tickDisks() {
	if r.group == keyspace.MetadataGroup {
		return // It stays small, and no space is freed without its watermarks.
	}
	host, nodeIDs := r.worker.host, r.getDesiredNodes()
	disks := make([]diskspace.ReplicaDisk, 0, 4)
	awaitsProbe := false
	for _, nodeID := range nodeIDs {
		if space := host.getDiskSpace(nodeID); space != nil {
			disks = append(disks, diskspace.ReplicaDisk{
				NodeID: nodeID, Space: space, ReplicaCount: r.worker.topology.replicaCounts[nodeID],
				IsBlocked: host.health.GetCondition(nodeID) == wire.HealthCondition_HEALTH_BLOCKED,
			})
		} else if host.health.GetSilentTicks(nodeID) == 0 {
			awaitsProbe = true
		}
	}
	r.disks.limiting = diskspace.FindLimitingDisk(disks, len(nodeIDs))
	r.disks.failureThreshold, r.disks.knowsPeers = diskspace.GetFailureThreshold(disks, len(nodeIDs)), len(disks) > 1 && !awaitsProbe
}

// lacksSpaceForAppends reports whether the local disk is nearly exhausted, and the group continues without it. Further entries
// would block the node in a write, after which it could not even install a smaller snapshot.
func (r *replica) lacksSpaceForAppends() bool {
	space, unsynced := r.worker.config.GetDiskSpace(), &r.worker.host.appendBudget.usage
	if diskspace.GetLevel(space) == diskspace.Ample || r.group == keyspace.MetadataGroup {
		return false
	}
	unsyncedBytes := unsynced[smallAppends].Load() + unsynced[largeAppends].Load()
	if !r.disks.knowsPeers {
		return !diskspace.HasRoomFor(space, unsyncedBytes)
	}
	return r.disks.failureThreshold > 0 && space.FreeBytes < max(r.disks.failureThreshold, unsyncedBytes)
}

// CheckpointSizer is a StateMachine whose checkpoints can be large.
type CheckpointSizer interface {
	// CanCheckpoint reports whether the next checkpoint fits on the disk. It reads nothing from the engine.
	CanCheckpoint() bool
}

func (r *replica) hasRoomForCheckpoint() bool {
	sizer, ok := r.machine.wrapped.(CheckpointSizer)
	return !ok || sizer.CanCheckpoint()
}

// hasRoomForChunks reports whether the local disk holds chunks, and as much of each concurrent snapshot. The senders know
// neither of each other nor of the latest writes, and the abort of a snapshot needs a flush.
func (r *replica) hasRoomForChunks(chunks []*wire.SnapshotChunk) bool {
	var size int64
	for _, chunk := range chunks {
		size += int64(len(chunk.Data))
	}
	return diskspace.HasRoomFor(r.worker.config.GetDiskSpace(), size*maxSnapshotsPerNode)
}

// hasRoomForSnapshot reports whether the node of p can store size more bytes beside its current replica.
func (r *replica) hasRoomForSnapshot(p *peer, size int64) bool {
	nodeID := keyspace.GetNodeID(p.id)
	space := r.worker.host.getDiskSpace(nodeID)
	if diskspace.HasRoomFor(space, size) {
		return true
	}
	if now := r.worker.loop.Now(); now >= r.disks.nextWarningAt {
		r.disks.nextWarningAt = now + spaceWarningInterval
		r.logger.Warn("postponing a snapshot that does not fit the recipient's disk", "node_id", nodeID, "size", size, "free_bytes", space.FreeBytes)
	}
	return false
}
