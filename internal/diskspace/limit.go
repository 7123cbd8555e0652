package diskspace

import (
	"cmp"
	"fmt"
	"time"

	"github.com/primakv/primakv/internal/wire"
)

const (
	// reserveWriteTime is the time in which a node at the start of level Full may write as much as its reserve.
	reserveWriteTime = 8 * time.Second
	// minWriteRate, in bytes per second, lets a backlog drain at any level but Exhausted.
	minWriteRate = mebibyte / 2
)

// ReplicaDisk is the disk under one replica of a shard. The zero value has no limit.
type ReplicaDisk struct {
	NodeID       uint32
	Space        *wire.DiskSpace
	ReplicaCount int  // Of the node. They have equal shares of its write rate.
	IsBlocked    bool // The node makes no progress, so no refusal frees its space.
	// IsRequired means that the replica accepts entries even if it is exhausted, because the shard cannot yet do without it.
	IsRequired bool
}

func (d ReplicaDisk) String() string {
	return fmt.Sprintf("node %d %s", d.NodeID, DescribeSpace(d.Space))
}

// GetWriteTime returns the time that size bytes take of the replica's write rate, from level Low on. The rate is
// quadratic in the free space, so it hardly limits a node above its reserve, and settles where garbage expires as fast as it arises.
func (d ReplicaDisk) GetWriteTime(size int) time.Duration {
	free, reserve := float64(d.Space.FreeBytes), float64(d.Space.ReserveBytes)
	nodeRate := max(free*free/reserve/reserveWriteTime.Seconds(), minWriteRate)
	return time.Duration(float64(size) * float64(max(d.ReplicaCount, 1)) / nodeRate * float64(time.Second))
}

// HasFailed reports whether a shard of memberCount replicas should continue without the one on space, so that one node's disk
// cannot stop it. Beside full disks, an exhausted replica stays while its log has room, because the entries free its space.
func HasFailed(space *wire.DiskSpace, disks []ReplicaDisk, memberCount int) bool {
	return GetLevel(space) == Exhausted && hasQuorumAbove(Full, disks, memberCount) ||
		!HasRoomForLog(space, 0) && hasQuorumAbove(Exhausted, disks, memberCount)
}

func hasQuorumAbove(level Level, disks []ReplicaDisk, memberCount int) bool {
	count := 0
	for _, disk := range disks {
		if GetLevel(disk.Space) < level {
			count++
		}
	}
	return count > memberCount/2
}

// FindLimitingDisk returns the disk that decides the admission to a shard of memberCount replicas, of which disks are
// reachable. It returns the zero value if none restricts it.
func FindLimitingDisk(disks []ReplicaDisk, memberCount int) (limiting ReplicaDisk) {
	toleratesFailure := hasQuorumAbove(Full, disks, memberCount)
	for _, disk := range disks {
		level := GetLevel(disk.Space)
		// A replica that cannot even compact gains nothing from a pause, and needs the others to delete data.
		isStuck := !toleratesFailure && !HasRoomFor(disk.Space, 0) && hasQuorumAbove(Exhausted, disks, memberCount)
		if level == Ample || isStuck || toleratesFailure && (level == Exhausted && !disk.IsRequired || disk.IsBlocked) {
			continue
		}
		if limiting.Space == nil ||
			cmp.Or(cmp.Compare(level, GetLevel(limiting.Space)), cmp.Compare(disk.GetWriteTime(mebibyte), limiting.GetWriteTime(mebibyte))) > 0 {
			limiting = disk
		}
	}
	return limiting
}
