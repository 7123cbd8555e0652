package multiraft

import (
	"slices"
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
	limiting diskspace.ReplicaDisk
	// failedNodeIDs have a disk for which diskspace.HasFailed holds. The leader demotes their voters.
	failedNodeIDs []uint32
	nextWarningAt time.Duration
}

// hasFailedDisk reports whether the group should continue without the replica id, for lack of space.
func (r *replica) hasFailedDisk(id uint64) bool {
	return slices.Contains(r.disks.failedNodeIDs, keyspace.GetNodeID(id))
}

// refusesAppend reports whether the entries of message would needlessly block the node in a write, after which it could
// not even install a smaller snapshot. A voter never refuses, since only the leader knows whether the other voters can commit.
// Nor does the metadata group, which stays small, and without whose watermarks no space is freed.
func (r *replica) refusesAppend(message *wire.RaftMessage) bool {
	if len(message.Entries) == 0 || !r.isLearner(r.id) || message.IsRecipientVoter || r.group == keyspace.MetadataGroup {
		return false
	}
	return r.hasFailedDisk(r.id) || !diskspace.HasRoomForLog(r.worker.config.GetDiskSpace(), int64(message.SizeVT()))
}

// requiresDisk reports whether the replica on nodeID leads, is needed for a commit, or may still be demoted.
func (r *replica) requiresDisk(nodeID uint32) bool {
	return r.leadership != nil && (nodeID == keyspace.GetNodeID(r.id) || slices.ContainsFunc(r.leadership.peers, func(p *peer) bool {
		return keyspace.GetNodeID(p.id) == nodeID && r.isVoter(p.id) && (r.allowsDemotion() || !r.commitsWithout(p))
	}))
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

// GetLeastPeerDiskSpace returns the result of health.Monitor.GetLeastPeerDiskSpace. It may be called from any goroutine.
func (h *Host) GetLeastPeerDiskSpace() *wire.DiskSpace { return h.health.GetLeastPeerDiskSpace() }

func (r *replica) tickDisks() {
	host, nodeIDs := r.worker.host, r.getDesiredNodes()
	disks := make([]diskspace.ReplicaDisk, 0, 4)
	for _, nodeID := range nodeIDs {
		if space := host.getDiskSpace(nodeID); space != nil {
			disks = append(disks, diskspace.ReplicaDisk{
				NodeID: nodeID, Space: space, ReplicaCount: r.worker.topology.replicaCounts[nodeID],
				IsBlocked: host.health.GetCondition(nodeID) == wire.HealthCondition_HEALTH_BLOCKED, IsRequired: r.requiresDisk(nodeID),
			})
		}
	}
	r.disks.limiting = diskspace.FindLimitingDisk(disks, len(nodeIDs))
	r.disks.failedNodeIDs = nil
	for _, disk := range disks {
		if diskspace.HasFailed(disk.Space, disks, len(nodeIDs)) {
			r.disks.failedNodeIDs = append(r.disks.failedNodeIDs, disk.NodeID)
		}
	}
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

func sumChunkSizes(chunks []*wire.SnapshotChunk) (size int) {
	for _, chunk := range chunks {
		size += len(chunk.Data)
	}
	return size
}

// admitIncomingWrite reports whether r.incoming, a snapshot or an assembly, may write size more bytes. The disk must hold as much
// of each concurrent one. The senders know neither of each other nor of the latest writes, and the abort of a transfer needs a flush.
// It must also hold the bufferedSize bytes that were admitted earlier and may not have reached it.
func (r *replica) admitIncomingWrite(size, bufferedSize int) bool {
	return diskspace.HasRoomFor(r.worker.config.GetDiskSpace(), int64(size)*maxSnapshotsPerNode+int64(bufferedSize)) && r.tryClaimDiskSpace()
}

// tryClaimDiskSpace reports whether r.incoming may continue. Snapshots that fit one by one can together exhaust the disk,
// which stops the writes of all its shards. The first to find it critical therefore excludes the others until it ends: their
// abort frees their space, and its installation that of the old replica. The metadata group is small, and must not wait.
func (r *replica) tryClaimDiskSpace() bool {
	if r.group == keyspace.MetadataGroup {
		return true
	}
	exclusive := &r.worker.host.incomingSnapshots.exclusiveTransfer
	if diskspace.GetLevel(r.worker.config.GetDiskSpace()) >= diskspace.Critical {
		exclusive.CompareAndSwap(nil, r.incoming)
	}
	transfer := exclusive.Load()
	return transfer == nil || transfer == r.incoming
}

// hasRoomForSnapshot reports whether the node of p can store size more bytes beside its current replica.
func (r *replica) hasRoomForSnapshot(p *peer, size int64) bool {
	nodeID := keyspace.GetNodeID(p.id)
	space := r.worker.host.getDiskSpace(nodeID)
	if p.lagTracker.lacksSnapshotSpace = !diskspace.HasRoomFor(space, size); !p.lagTracker.lacksSnapshotSpace {
		return true
	}
	if now := r.worker.loop.Now(); now >= r.disks.nextWarningAt {
		r.disks.nextWarningAt = now + spaceWarningInterval
		r.logger.Warn("postponing a snapshot that does not fit the recipient's disk", "node_id", nodeID, "size", size, "free_bytes", space.FreeBytes)
	}
	return false
}
